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

func TestEarlierBucketIsNotOpenedAtAnotherEndpoint(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for address, expected := range map[string]bool{
		"s3://ledger/production": false, "s3://ledger/production?endpoint=http://127.0.0.1:7501": true, "file:///archive at http": true,
	} {
		t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:7501")
		_, resolvedURL, err := openBucket(address)
		if err != nil {
			t.Fatal(err)
		}
		t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:7502")
		if _, err := reopenBucket(resolvedURL); (err == nil) != expected {
			t.Errorf("reopenBucket(%q) error = %v, expected success = %t", resolvedURL, err, expected)
		}
	}
}
