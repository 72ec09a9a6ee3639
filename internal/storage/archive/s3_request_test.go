package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

// recordingTransport answers the requests of a multipart upload without a network.
type recordingTransport struct {
	requests []*http.Request
	bodies   [][]byte
}

func (r *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		body, _ = io.ReadAll(request.Body)
	}
	r.requests, r.bodies = append(r.requests, request), append(r.bodies, body)
	response := httptest.NewRecorder()
	if response.Header().Set("ETag", `"tag"`); request.URL.Query().Has("uploads") {
		_, _ = response.WriteString("<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>")
	} else if request.Method == http.MethodPost {
		_, _ = response.WriteString("<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	}
	return response.Result(), nil
}

func recordUpload(t *testing.T, endpoint, region string) *recordingTransport {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	transport := new(recordingTransport)
	bucket, err := openS3Bucket(Settings{Location: "s3://bucket/prefix", S3Endpoint: endpoint, S3Region: region}, transport)
	requireNoError(t, err)
	requireNoError(t, writeSmallObject(t.Context(), bucket, "object", ReplaceObject, []byte("content")))
	return transport
}

func TestS3RequestsGoToTheEndpointAndItsRegion(t *testing.T) {
	for _, test := range []struct{ endpoint, region, expectedHost, expectedRegion string }{
		{"s3.eu-central-1.amazonaws.com", "", "bucket.s3.eu-central-1.amazonaws.com", "eu-central-1"},
		{"s3.eu-central-1.amazonaws.com", "eu-central-1", "bucket.s3.eu-central-1.amazonaws.com", "eu-central-1"},
		{"s3.dualstack.eu-west-1.amazonaws.com", "", "bucket.s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1"},
		{"storage.test", "", "storage.test", "us-east-1"},
		{"storage.test", "basement", "storage.test", "basement"},
	} {
		for _, request := range recordUpload(t, "https://"+test.endpoint, test.region).requests {
			if authorization := request.Header.Get("Authorization"); request.URL.Host != test.expectedHost || !strings.Contains(authorization, "/"+test.expectedRegion+"/s3/") {
				t.Errorf("%+v: a request went to %s with %.60s", test, request.URL.Host, authorization)
			}
		}
	}
}

// A bucket with Object Lock refuses a part without a checksum.
func TestS3UploadCarriesAChecksum(t *testing.T) {
	transport := recordUpload(t, "https://storage.test", "")
	index := slices.IndexFunc(transport.requests, func(request *http.Request) bool { return request.Method == http.MethodPut })
	const expected = "mgNkuembtIDdJeHwKEyFVQ==" // The MD5 of "content".
	if checksum := transport.requests[index].Header.Get("Content-Md5"); checksum != expected || string(transport.bodies[index]) != "content" {
		t.Errorf("the part %q has Content-MD5 %q, expected %q", transport.bodies[index], checksum, expected)
	}
}
