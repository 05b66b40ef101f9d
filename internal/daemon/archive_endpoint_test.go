package daemon

import "testing"

func TestEndpointFromTheEnvironmentIsPartOfTheArchiveURL(t *testing.T) {
	for _, variable := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
			t.Setenv("AWS_ACCESS_KEY_ID", "test")
			t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
			getURL := func(endpoint string) string {
				t.Setenv(variable, endpoint)
				options, err := (&Config{ArchiveURL: "s3://ledger/production"}).getArchiveOptions()
				if err != nil {
					t.Fatal(err)
				}
				return options.URL
			}
			first, repeated, other := getURL("http://127.0.0.1:7501"), getURL("http://127.0.0.1:7501"), getURL("http://127.0.0.1:7502")
			if first != repeated || first == other {
				t.Errorf("URLs = %q, %q and %q, expected only the last to differ", first, repeated, other)
			}
		})
	}
}
