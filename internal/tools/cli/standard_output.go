package cli

import (
	"io"
	"os"
)

// standardOutput keeps a write error, so that no command exits with 0 after its result was lost.
type standardOutput struct {
	writer io.Writer
	err    error
}

func (o *standardOutput) Write(data []byte) (int, error) {
	byteCount, err := o.writer.Write(data)
	if err != nil {
		o.err = err
	}
	return byteCount, err
}

func unwrapOutput(output io.Writer) io.Writer {
	if wrapper, isWrapped := output.(*standardOutput); isWrapped {
		return wrapper.writer
	}
	return output
}

// isPipe reports whether output is a pipe or a socket.
func isPipe(output io.Writer) bool {
	file, isFile := unwrapOutput(output).(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// syncOutput makes what was written to output durable, if that is a regular file.
func syncOutput(output io.Writer) error {
	file, isFile := unwrapOutput(output).(interface {
		Stat() (os.FileInfo, error)
		Sync() error
	})
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
