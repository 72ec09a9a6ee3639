//go:build !unix

package referencefile

import "os"

func loadFile(path string) ([]byte, error) { return os.ReadFile(path) }
