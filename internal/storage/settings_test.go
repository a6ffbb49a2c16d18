package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
)

// It sends no request.
func TestAProfileGivesTheEndpointAndTheRoleAsItDoesToTheLibrary(t *testing.T) {
	for _, each := range os.Environ() {
		if name, _, _ := strings.Cut(each, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	file := filepath.Join(t.TempDir(), "config")
	err := os.WriteFile(file, []byte(`[default]
aws_access_key_id = test
aws_secret_access_key = test
endpoint_url = http://127.0.0.1:1
[profile hosted]
endpoint_url = http://127.0.0.1:2
s3 =
  max_queue_size = 10
  addressing_style = virtual
[profile trainer]
role_arn = arn:aws:iam::000000000000:role/trainer
source_profile = default
services = own
[services own]
s3 =
  endpoint_url = http://127.0.0.1:3
`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for profile, port := range map[string]string{"": "1", "hosted": "2", "trainer": "3"} {
		t.Setenv("AWS_PROFILE", profile)
		t.Setenv("AWS_ENDPOINT_URL", "")
		client, err := newClient()
		if err != nil {
			t.Fatal(err)
		}
		o := client.Options()
		hasRole := aws.IsCredentialsProvider(o.Credentials, &stscreds.AssumeRoleProvider{})
		if aws.ToString(o.BaseEndpoint) != "http://127.0.0.1:"+port || o.UsePathStyle == (profile == "hosted") || hasRole != (profile == "trainer") {
			t.Errorf("profile %q gives %s, path style %v, a role %v", profile, aws.ToString(o.BaseEndpoint), o.UsePathStyle, hasRole)
		}
	}
	t.Setenv("AWS_PROFILE", "misspelt")
	if _, err := newClient(); err == nil {
		t.Error("a profile that does not exist gives another identity")
	}
}
