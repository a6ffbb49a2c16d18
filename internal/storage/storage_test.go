package storage

import "testing"

func TestURLsKeepTheirTwoSlashes(t *testing.T) {
	abs, _ := Abs("s3://bucket/run/")
	for _, pair := range [][2]string{
		{abs, "s3://bucket/run"},
		{Join("s3://bucket//run/", "a", "b"), "s3://bucket/run/a/b"},
		{Dir("s3://bucket/run/a"), "s3://bucket/run"},
		{Dir("s3://bucket/run"), "s3://bucket"},
		{Dir("s3://bucket"), "s3://bucket"},
		{Join("/run/", "a"), "/run/a"},
	} {
		if pair[0] != pair[1] {
			t.Errorf("got %s, want %s", pair[0], pair[1])
		}
	}
	if !Same("s3://bucket/run/.", "s3://bucket/run") || Same("s3://bucket/run", "s3:/bucket/run") {
		t.Error("a URL is the same place only as itself")
	}
}
