package apiproxy

import (
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

// Unreachable is the delay with which NewDelay resets each request.
const Unreachable time.Duration = -1

// NewDelay returns a middleware that holds each request for the current result of getDelay.
func NewDelay(getDelay func() time.Duration) Middleware {
	return func(proxy *httputil.ReverseProxy) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if delay := getDelay(); delay == Unreachable || wait.ForDelay(request.Context(), delay) != nil {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(writer, request)
		})
	}
}
