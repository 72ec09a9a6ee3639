package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestBlockedOutputBlocksNoWriterAndDroppedLinesAreCounted(t *testing.T) {
	const lineCount, lineBytes = 10_000, 1024
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		droppedCount, receivedCount := 0, 0
		writer := &Writer{Output: output, OnDropped: func(count int) { droppedCount += count }}
		for index := range lineCount {
			fmt.Fprintf(writer, "%0*d\n", lineBytes-1, index)
			synctest.Wait()
		}
		writer.Flush()
		go func() {
			writer.Flush()
			_ = output.Close()
		}()
		for scanner := bufio.NewScanner(reader); scanner.Scan(); receivedCount++ {
			if scanner.Text() != fmt.Sprintf("%0*d", lineBytes-1, receivedCount) {
				t.Fatalf("line %d is %s", receivedCount, scanner.Text())
			}
		}
		if expected := 1 + maxQueuedBytes/lineBytes; receivedCount != expected || droppedCount != lineCount-expected {
			t.Errorf("%d lines arrived and %d were dropped, expected %d and the rest of %d", receivedCount, droppedCount, expected, lineCount)
		}
	})
}
