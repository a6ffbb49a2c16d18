package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestTheAlertRulesOnMadeUpSeries(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(installed(t, "promtool"), "test", "rules", inRepository(t, "deploy/prometheus/alerts_test.yml")).CombinedOutput()
	if err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestPrometheusScrapesADrillAndTheAlertFires(t *testing.T) {
	t.Parallel()
	program, dir := installed(t, "prometheus"), t.TempDir()
	nodes, awaitLine, _ := startDemo(t)
	other := startCluster(t, 1) // The demo has none of the metrics of a supervised PyTorch job.
	other.certifyWithFigures("run")
	config := fmt.Sprintf("global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%q]\n"+
		"scrape_configs: [{job_name: replayaudit, static_configs: [{targets: ['%s']}]}]",
		inRepository(t, "deploy/prometheus/alerts.yml"), strings.Join(append(other.addresses, nodes...), "', '"))
	fixture.Must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o666))
	address := freeAddresses(t, 1)[0]
	prometheus := exec.Command(program, "--config.file", filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path", dir, "--web.listen-address", address)
	prometheus.Stderr = t.Output()
	fixture.Must(t, prometheus.Start())
	defer kill(prometheus)
	awaitAlerts := func(what string, holds func(alerts string) bool) {
		var alerts string
		defer func() { t.Log(alerts) }()
		fixture.Eventually(t, what, func() bool {
			time.Sleep(100 * time.Millisecond)
			alerts = get("http://" + address + "/api/v1/alerts")
			return holds(alerts)
		})
	}

	awaitLine("The dashboard stays up")
	awaitAlerts("one alert fires, for h2w1", func(alerts string) bool {
		return strings.Count(alerts, `"firing"`) == 1 && strings.Contains(alerts, "h2w1 on h2 computed wrong numbers in run larchmont")
	})
	// A rule on a misspelt metric would be silent for ever.
	rules, err := os.ReadFile(inRepository(t, "deploy/prometheus/alerts.yml"))
	fixture.Must(t, err)
	scraped := get("http://" + address + "/api/v1/label/__name__/values")
	for _, word := range strings.FieldsFunc(string(rules), func(r rune) bool { return strings.ContainsRune(" ()\n", r) }) {
		if strings.HasPrefix(word, "replayaudit_") && !strings.Contains(word, "_hook_") && word != "replayaudit_machine_suspected" && !strings.Contains(scraped, `"`+word+`"`) {
			t.Errorf("the rules use %s, which was not scraped", word)
		}
	}
	var grafana struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	dashboard, err := os.ReadFile(inRepository(t, "deploy/grafana/replayaudit.json"))
	fixture.Must(t, errors.Join(err, json.Unmarshal(dashboard, &grafana)))
	for _, panel := range grafana.Panels {
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$run", "larchmont")
			if regexp.MustCompile("_unproved_|_ratio|_odds|_log_|_unrecoverable").MatchString(query) {
				query = strings.ReplaceAll(target.Expr, "$run", "run")
			}
			if answer := get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query)); !strings.Contains(answer, `"value":[`) {
				t.Errorf("Grafana's query %s gets %s", query, answer)
			}
		}
	}
	expect(t, "repair h2 --note swapped --service "+strings.Join(nodes, ","), 0)
	awaitAlerts("the repair ends it", func(alerts string) bool { return strings.Contains(alerts, `"alerts":[]`) })
}
