package health

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

const (
	fetchTimeout   = 3 * time.Second
	maxReportBytes = 4 << 20
)

// FetchReport returns the report of the node whose metrics listener has address.
func FetchReport(ctx context.Context, address string) (*Report, error) {
	response, err := fetchPage(ctx, address, "/statusz")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	report := new(Report)
	if json.NewDecoder(io.LimitReader(response.Body, maxReportBytes)).Decode(report) != nil || report.Verdict == "" {
		return nil, errors.New(address + " is not the metrics listener of a node")
	}
	return report, nil
}

// IsServing reports whether that node passes /servingz. Unlike FetchReport, it makes the node probe no validator.
func IsServing(ctx context.Context, address string) bool {
	response, err := fetchPage(ctx, address, "/servingz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// CheckReadiness returns why that node fails /readyz, or nil.
func CheckReadiness(ctx context.Context, address string) error {
	response, err := fetchPage(ctx, address, "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	cause, err := io.ReadAll(io.LimitReader(response.Body, maxReportBytes))
	return errors.Join(errors.New(strings.TrimSpace(string(cause))), err)
}

func fetchPage(ctx context.Context, address, path string) (*http.Response, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(cmp.Or(host, "localhost"), port)+path, nil)
	if err != nil {
		return nil, err
	}
	return (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: fetchTimeout}).Do(request)
}
