package fuzzbounds

import (
	"runtime"
	"testing"
)

type recordingTest struct {
	testing.TB
	cleanup    func()
	errorCount int
}

func (r *recordingTest) Cleanup(cleanup func()) { r.cleanup = cleanup }
func (r *recordingTest) Errorf(string, ...any)  { r.errorCount++ }

func TestAllocationIsBoundedByTheInputSize(t *testing.T) {
	for inputBytes, expectedErrorCount := range map[int]int{0: 1, 1 << 20: 0} {
		recorder := &recordingTest{TB: t}
		Enforce(recorder, inputBytes)
		runtime.KeepAlive(make([]byte, 2*fixedBytes))
		if recorder.cleanup(); recorder.errorCount != expectedErrorCount {
			t.Errorf("an input of %d bytes gives %d errors, expected %d", inputBytes, recorder.errorCount, expectedErrorCount)
		}
	}
}
