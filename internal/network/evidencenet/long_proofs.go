package evidencenet

import (
	"bytes"
	"slices"
)

// maxLongFileBytes bounds longFileQueue.files.
const maxLongFileBytes = 16 << 20

// longFileQueue holds the latest files with more than maxUnknownProofs unknown epoch proofs whose submissions have revealed an offense.
// Only those proofs show that such an offense is a fork. Following them takes seconds, so no submission waits for it. It belongs to the loop.
type longFileQueue struct {
	files                  [][]byte
	isDue, isBeingFollowed bool
}

// queueLongFiles follows the answer to open.
func (s *Service) queueLongFiles(open *openSubmission) {
	queue := &s.longFiles
	if len(open.result.Cases) == 0 {
		return
	}
	for _, data := range open.longFiles {
		if !slices.ContainsFunc(queue.files, func(held []byte) bool { return bytes.Equal(held, data) }) {
			queue.files, queue.isDue = append(queue.files, data), true
		}
	}
	byteCount := 0
	for index, data := range slices.Backward(queue.files) {
		if byteCount += len(data); byteCount > maxLongFileBytes || len(queue.files)-index > MaxSubmittedFiles {
			queue.files = slices.Clone(queue.files[index+1:])
			break
		}
	}
	s.followLongFiles()
}

// followLongFiles compares the queued files with each other in the background, until the fork alarm is raised.
func (s *Service) followLongFiles() {
	queue := &s.longFiles
	if len(s.forks.list()) > 0 {
		queue.files = nil
	}
	if !queue.isDue || queue.isBeingFollowed || len(queue.files) == 0 {
		return
	}
	queue.isDue, queue.isBeingFollowed = false, true
	files := slices.Clone(queue.files)
	comparison := &fileComparison{Service: s, section: s.getSection(), open: new(openSubmission), followsAllProofs: true}
	s.config.Loop.RunInBackground(func() {
		for index, data := range files {
			_ = comparison.addFile(index+1, data) // Its submitter has an answer, and an invalid file proves nothing further.
		}
	}, func() {
		if proofs := comparison.open.proofs; len(proofs) > 0 {
			_ = s.startSubmission(&openSubmission{proofs: proofs, done: make(chan struct{})}) // Only votes can exceed the room of the table.
		}
		queue.isBeingFollowed = false
		s.followLongFiles()
	})
}
