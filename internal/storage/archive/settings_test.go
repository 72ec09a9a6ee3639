package archive

import "testing"

func TestPruningIsOnByDefaultOnlyWithAnArchiveOnAnotherMachine(t *testing.T) {
	for _, test := range []struct {
		location, endpoint string
		retainHeights      int64
		expected           uint64
	}{
		{"s3://bucket/firm", "https://storage.test", AutomaticRetention, defaultRetainHeights},
		{"s3://bucket/firm", "https://storage.test", 0, 0},
		{"s3://bucket/firm", "http://127.0.0.1:9000", AutomaticRetention, 0},
		{"s3://bucket/firm", "https://[::1]:9000", AutomaticRetention, 0},
		{"s3://bucket/firm", "https://LOCALHOST", AutomaticRetention, 0},
		{"archive", "https://storage.test", AutomaticRetention, 0},
		{"archive", "", 7, 7},
		{"", "", AutomaticRetention, 0},
	} {
		settings := Settings{Location: test.location, S3Endpoint: test.endpoint, RetainHeights: test.retainHeights}
		if actual := settings.GetRetainHeights(); actual != test.expected {
			t.Errorf("%+v retains %d heights", test, actual)
		}
	}
}
