package typed

import (
	"os"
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
	for _, path := range []string{"run\r", "~/run", `"run"`, " run"} {
		if NoStrays(path) == nil {
			t.Errorf("%q was taken", path)
		}
	}
	if err := os.Mkdir("run ", 0o700); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"run ", "", "my run/it's", "a~"} {
		if err := NoStrays(path); err != nil {
			t.Error(err)
		}
	}
}
