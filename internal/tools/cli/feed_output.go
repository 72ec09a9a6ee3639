package cli

import (
	"bufio"
	"bytes"
	"io"
	"os"
)

// maxPageOutputBytes exceeds the output of the largest feed page.
const maxPageOutputBytes = 16 << 20

// resumingWriter continues a file that may end with the start of what is written: a run that crashed has printed part
// of a page, and not saved its cursor. It drops the lines that the file has, and completes a torn one.
type resumingWriter struct {
	output io.Writer
	// lines are the first and the last lines of the file, or nil from the first new line on. tornLine follows them.
	lines    map[string]bool
	tornLine []byte
	// isHeaderNext holds until the header of a CSV file has been written or dropped.
	isHeaderNext bool
	buffer       []byte
}

// newResumingWriter returns output itself unless that is a regular file with content. It fails if it cannot read that.
func newResumingWriter(output io.Writer, hasHeader bool) (io.Writer, error) {
	firstLine, tail, err := readOutputTail(output)
	if len(tail) == 0 {
		return output, err
	}
	lineEnd := bytes.LastIndexByte(tail, '\n') + 1
	writer := &resumingWriter{output: output, lines: map[string]bool{firstLine: true}, tornLine: tail[lineEnd:], isHeaderNext: hasHeader}
	for line := range bytes.Lines(tail[:lineEnd]) {
		writer.lines[string(line)] = true
	}
	return writer, nil
}

// readOutputTail also returns the first line, which may be a header that the tail of a large file lacks.
func readOutputTail(output io.Writer) (firstLine string, tail []byte, err error) {
	file, isFile := unwrapOutput(output).(*os.File)
	if !isFile {
		return "", nil, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return "", nil, err
	}
	reader, err := os.Open(file.Name()) // The output itself is open only for writing.
	if err != nil {
		return "", nil, err
	}
	defer reader.Close()
	tail = make([]byte, min(info.Size(), maxPageOutputBytes))
	if _, err := reader.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return "", nil, err
	}
	firstLine, _ = bufio.NewReader(io.NewSectionReader(reader, 0, maxPageOutputBytes)).ReadString('\n') // A torn line matches no line.
	return firstLine, tail, nil
}

func (w *resumingWriter) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer, data...)
	for w.lines != nil {
		line := w.buffer[:bytes.IndexByte(w.buffer, '\n')+1]
		if len(line) == 0 {
			return len(data), nil
		}
		isHeader, isTorn := w.isHeaderNext, len(w.tornLine) > 0
		w.isHeaderNext = false
		switch {
		case w.lines[string(line)], isHeader && isTorn && !bytes.HasPrefix(line, w.tornLine):
			w.buffer = w.buffer[len(line):]
		case isHeader && !isTorn:
			if _, err := w.output.Write(line); err != nil {
				return 0, err
			}
			w.buffer = w.buffer[len(line):]
		case bytes.HasPrefix(line, w.tornLine):
			w.buffer, w.lines = w.buffer[len(w.tornLine):], nil
		default:
			w.buffer, w.lines = append([]byte{'\n'}, w.buffer...), nil
		}
	}
	_, err := w.output.Write(w.buffer)
	w.buffer = w.buffer[:0]
	return len(data), err
}
