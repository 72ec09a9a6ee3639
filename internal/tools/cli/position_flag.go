package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// positionFlag is a pflag.Value of the form HEIGHT:INDEX. Its height is 0 until it is set.
type positionFlag struct{ types.Position }

func (f *positionFlag) Type() string { return "HEIGHT:INDEX" }

func (f *positionFlag) String() string {
	if f.Height == 0 {
		return ""
	}
	return fmt.Sprintf("%d:%d", f.Height, f.Index)
}

func (f *positionFlag) Set(text string) error {
	heightText, indexText, _ := strings.Cut(text, ":")
	height, heightErr := strconv.ParseUint(heightText, 10, 53)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil || height == 0 {
		return fmt.Errorf("position %.40q is not HEIGHT:INDEX with a height of at least 1, such as 120:7", text)
	}
	f.Position = types.Position{Height: types.Height(height), Index: uint32(index)}
	return nil
}
