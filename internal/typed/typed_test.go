package typed

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestAnAddressIsCleanedOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"n0:7300": "n0:7300", " http://n0:7300/\r": "n0:7300", "[::1]:7300": "[::1]:7300", ":7300": ":7300",
		"": "", "n0": "", "n0:73OO": "", "n0:73000": "", "n0 :7300": "", "\ufeffn0:7300": "", "n0:7300\nn1:7300": "",
		"nowhere://bucket": "", "https://n0:7300": "",
	} {
		if got, err := Address(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gave %q and %v, want %q", text, got, err, want)
		}
	}
}

func TestAPathWithStraysIsRefusedUnlessItExists(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, path := range []string{"run\r", "~/run", `"run"`, " run", "$HOME/run", "runs/${USER}", "/scratch/run-$SLURM_JOB_ID", "$(pwd)/run"} {
		if NoStrays(path) == nil {
			t.Errorf("%q was taken", path)
		}
	}
	if err := errors.Join(os.Mkdir("run ", 0o700), os.Mkdir("CORP$ana", 0o700)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"run ", "", "my run/it's", "a~", "CORP$ana/new", "share$/run"} {
		if err := NoStrays(path); err != nil {
			t.Error(err)
		}
	}
}

func TestAListOfAddressesIsReadHoweverItIsSeparated(t *testing.T) {
	for _, list := range []string{"a:1,b:2", "a:1, b:2,", ",a:1,,b:2", "a:1 b:2", "a:1;b:2", "\ufeffa:1\r\nb:2\r\n", `"a:1",'http://b:2/'`} {
		if got, err := Addresses(list); strings.Join(got, ",") != "a:1,b:2" {
			t.Errorf("%q gave %q and %v", list, got, err)
		}
	}
	for _, list := range []string{"", " , ", "a:1,b", "a :1", "n[0-2]:7300", "n{0,1}:7300", "$NODES:7300"} {
		if got, err := Addresses(list); err == nil {
			t.Errorf("%q gave %q", list, got)
		}
	}
}

func TestHostsAreAlikeInOtherCapitalsOrWithADomain(t *testing.T) {
	for name, want := range map[string]bool{"H2.a": true, "h2": true, "h2.a.": true, "h2.a.example": true, "h2.b": false, "h20": false, "h": false} {
		if AlikeHosts(name, "h2.a") != want || AlikeHosts("h2.a", name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
}

func TestAListOfHostsIsReadAsPeopleAndSchedulersGiveIt(t *testing.T) {
	for _, text := range []string{
		"n1\nn2.lab\n", "n1,n2.lab", "n1 n2.lab", "\ufeffn1\r\n\r\n n2.lab\t\r\n", `"n1";'n2.lab'`, "# spares\nn1 # new\nn2.lab", "n1\nn1\nn2.lab\nn1",
	} {
		if got, err := HostList(text); strings.Join(got, "|") != "n1|n2.lab" {
			t.Errorf("%q gave %q and %v", text, got, err)
		}
	}
	for _, text := range []string{"n[1-2,5]", "n1 slots=8", "n1:8", "sinfo: error", "n1 --all", "$(n1)", strings.Repeat("n", 254)} {
		if got, err := HostList(text); err == nil {
			t.Errorf("%q gave %q", text, got)
		}
	}
}
