package api

import (
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"
)

func TestResourceErrorIsRetryableAndNamesNoFile(t *testing.T) {
	s := &service{Dependencies: Dependencies{Logger: slog.New(slog.DiscardHandler)}}
	for _, cause := range []error{syscall.ENOSPC, syscall.EIO, syscall.EMFILE} {
		classified := s.classifyError(fmt.Errorf("read height 1: %w", &fs.PathError{Op: "open", Path: "data/log", Err: cause}))
		if classified.code != codeNodeBehind || classified.retryDelay == 0 || strings.Contains(classified.message, "data/log") {
			t.Errorf("%v gives %+v, expected a retryable error without the path", cause, *classified)
		}
	}
}
