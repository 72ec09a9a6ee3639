package blackbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// observation says that a client learned at offset that height is final.
type observation struct {
	offset time.Duration
	height types.Height
}

// timeline holds the observations that raised the highest known height, in order of time.
type timeline []observation

func (c *checker) buildTimeline() (rising timeline) {
	var observations []observation
	for height, acknowledged := range c.heights {
		observations = append(observations, observation{acknowledged.firstEnd, height})
	}
	for _, read := range c.record.Reads {
		observations = append(observations, observation{read.End, max(read.Height, read.Answer.Height)})
	}
	if settlement := c.record.Settlement; settlement != nil { // Its clients go on after the others have stopped.
		for _, answer := range settlement.Answers {
			observations = append(observations, observation{answer.End, answer.Height})
		}
		for _, read := range settlement.Reads {
			observations = append(observations, observation{read.End, read.Height})
		}
	}
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.offset, b.offset) })
	for _, next := range observations {
		if len(rising) == 0 || next.height > rising[len(rising)-1].height {
			rising = append(rising, next)
		}
	}
	return rising
}

// getHeightBefore returns the highest height that any client knew before offset, or 0.
func (t timeline) getHeightBefore(offset time.Duration) types.Height {
	index, _ := slices.BinarySearchFunc(t, offset, func(o observation, offset time.Duration) int { return cmp.Compare(o.offset, offset) })
	if index == 0 {
		return 0
	}
	return t[index-1].height
}
