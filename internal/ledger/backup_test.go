package ledger

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func smallBackup() string {
	var text strings.Builder
	must(writeBackup(&text, func(visit visitor) error {
		return visit("s", Entry{Head{}.Next("s", []byte("guilty")), []byte("guilty")})
	}))
	return text.String()
}

func countEntries(backup io.Reader) (entries int, err error) {
	err = ReadBackup(backup, func(string, Entry) error { entries++; return nil })
	return entries, err
}

func TestABackupIsReadHoweverAnEditorSavedIt(t *testing.T) {
	whole := smallBackup()
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(whole)
	must(err)
	forms := []string{wide, "\ufeff" + whole}
	for _, lineEnd := range []string{"\r", "\r\n", "\n\n", ""} {
		forms = append(forms, strings.ReplaceAll(whole, "\n", lineEnd))
	}
	for _, form := range forms {
		if entries, err := countEntries(strings.NewReader(form)); entries != 1 || err != nil {
			t.Errorf("%q gives %d entries and %v", form, entries, err)
		}
	}
}

// A file that is only cut short may be replaced by the next backup.
func TestOnlyTheBeginningOfABackupCountsAsCutShort(t *testing.T) {
	whole := smallBackup()
	for size := range len(whole) - 1 {
		if _, err := countEntries(strings.NewReader(whole[:size])); !errors.Is(err, ErrCutShort) {
			t.Errorf("%q gives %v", whole[:size], err)
		}
	}
	for _, other := range []string{"my notes", `{"loss": [1, 2`, "[" + strings.ReplaceAll(whole, "\n", ","), `{"format":` + strings.Split(whole, "\n")[0]} {
		if _, err := countEntries(strings.NewReader(other)); errors.Is(err, ErrCutShort) || !errors.Is(err, ErrDamaged) {
			t.Errorf("%q gives %v", other, err)
		}
	}
}

func TestABrokenConnectionIsNoDamage(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, smallBackup()[:30])
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer node.Close()
	remote, err := NewRemote(node.Listener.Addr().String(), nil)
	must(err)
	body, err := remote.Backup(t.Context())
	must(err)
	defer body.Close()
	if _, err := countEntries(body); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}
