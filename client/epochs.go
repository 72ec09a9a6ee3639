package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// epochFileVersion starts an epoch file. The rest is epoch proofs, and the SHA-256 of all that precedes it.
const epochFileVersion = 1

// epochFollower extends a light client with the epoch proofs of nodes. Each proof is verified once, however many
// calls need it, and a slow node delays only the calls that ask that node.
type epochFollower struct {
	lightClient *verify.LightClient
	// path keeps the verified proofs between runs, unless it is empty.
	path string
	// turns maps each *node to a *semaphore.Weighted of size 1.
	turns sync.Map

	saveMutex  sync.Mutex
	savedEpoch types.Epoch
	isClosed   bool
}

// newEpochFollower resumes from the file in directory. Without a usable one, it starts at the anchor.
func newEpochFollower(anchor *verify.Anchor, directory string) *epochFollower {
	follower := &epochFollower{lightClient: anchor.NewLightClient()}
	if directory == "" {
		return follower
	}
	follower.path = filepath.Join(directory, anchor.GetChainID().String()+".epochs")
	if restored := anchor.NewLightClient(); restoreEpochFile(restored, follower.path) == nil {
		follower.lightClient, follower.savedEpoch = restored, restored.GetLastEpoch()
	}
	return follower
}

func restoreEpochFile(lightClient *verify.LightClient, path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	proofs, err := decodeStateFile(data, func(reader *codec.Reader) []*types.EpochProof {
		reader.ExpectVersion("epoch file", epochFileVersion)
		return readEpochProofs(reader)
	})
	if err != nil {
		return err
	}
	return lightClient.RestoreShortEpochProofs(proofs)
}

// readEpochProofs reads to the end of the input.
func readEpochProofs(reader *codec.Reader) (proofs []*types.EpochProof) {
	for reader.GetError() == nil && reader.GetRemainingCount() > 0 {
		proofs = append(proofs, types.ReadEpochProof(reader))
	}
	return proofs
}

// decodeStateFile decodes the content of a file that writeStateFile wrote.
func decodeStateFile[T any](data []byte, read func(*codec.Reader) T) (value T, err error) {
	size := len(data) - crypto.HashSize
	if size < 0 || crypto.HashBytes(data[:size]) != types.Hash(data[size:]) {
		return value, fmt.Errorf("state file of %d bytes has a wrong checksum", len(data))
	}
	return codec.Decode(data[:size], read)
}

// writeStateFile replaces path with data and its checksum. It does not sync.
func writeStateFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// Several processes can share the directory, so each writes its own temporary file.
	file, err := os.CreateTemp(filepath.Dir(path), "*.tmp")
	if err != nil {
		return err
	}
	checksum := crypto.HashBytes(data)
	_, err = file.Write(slices.Concat(data, checksum[:]))
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// saveEpochFile ignores failures: the next run then verifies the proofs again.
func (f *epochFollower) saveEpochFile() {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	epoch := f.lightClient.GetLastEpoch()
	if f.path == "" || f.isClosed || epoch == f.savedEpoch {
		return
	}
	data := []byte{epochFileVersion}
	for _, proof := range f.lightClient.GetEpochProofsBetween(0, epoch) {
		data = proof.AppendTo(data)
	}
	if writeStateFile(f.path, data) == nil {
		f.savedEpoch = epoch
	}
}

// closeEpochFile saves the file for the last time. A survey or a hedged request can outlast Client.Close.
func (f *epochFollower) closeEpochFile() {
	f.saveEpochFile()
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	f.isClosed = true
}

// followEpochs adds epoch proofs from n until the light client knows the validators of height.
func (f *epochFollower) followEpochs(ctx context.Context, n *node, height types.Height) error {
	epoch := f.lightClient.GetAnchor().GetEpochLength().GetEpoch(max(height, 1))
	if f.lightClient.GetLastEpoch() >= epoch {
		return nil
	}
	stored, _ := f.turns.LoadOrStore(n, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer turn.Release(1)
	defer f.saveEpochFile()
	for lastEpoch := f.lightClient.GetLastEpoch(); lastEpoch < epoch; lastEpoch = f.lightClient.GetLastEpoch() {
		if err := f.followPage(ctx, n, lastEpoch, epoch); err != nil {
			return err
		}
		if f.lightClient.GetLastEpoch() == lastEpoch {
			return fmt.Errorf("%w: the node has no proof of epoch %d, which height %d needs", verify.ErrUntrusted, lastEpoch, height)
		}
	}
	return nil
}

func (f *epochFollower) followPage(ctx context.Context, n *node, knownEpoch, targetEpoch types.Epoch) error {
	response, err := n.Chain.ListEpochProofs(ctx, connect.NewRequest(&zuvarov1.ListEpochProofsRequest{Offset: uint64(knownEpoch), TargetEpoch: uint64(targetEpoch)}))
	if err != nil {
		return err
	}
	for _, data := range response.Msg.GetEpochProofs() {
		if ctx.Err() != nil || f.lightClient.GetLastEpoch() >= targetEpoch {
			return context.Cause(ctx)
		}
		proof, err := verify.DecodeEpochProof(data)
		if err == nil {
			err = f.lightClient.FollowEpochProof(proof)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
