package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// streamPeriod is the share of each one-second height in which the proposer publishes.
const streamPeriod = 600 * time.Millisecond

func getNodeKey(index int) *crypto.Ed25519PrivateKey {
	return crypto.NewEd25519PrivateKey(crypto.Seed{byte(index), byte(index >> 8)})
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only on invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func listValidators() (validators []types.Validator, peers []p2p.Peer) {
	for index := range *validatorCount {
		peer := p2p.Peer{ID: getNodeKey(index).GetPublicKey(), Address: fmt.Sprint("127.0.0.1:", *basePort+index)}
		peers = append(peers, peer)
		validators = append(validators, types.Validator{
			Name: fmt.Sprint("v", index), Firm: fmt.Sprint("firm", index/5), Power: 1,
			PublicKey: crypto.BLSPublicKey{byte(index), byte(index >> 8)}, NodeKey: peer.ID,
		})
	}
	return validators, peers
}

// newPartRecorder returns an OnPart that appends to result.CompletionTimes. A part starts with its
// publication time.
func newPartRecorder(result *report) func(broadcast.Part) {
	receivedCounts, publishTimes := map[types.Height]int{}, map[types.Height]int64{}
	return func(part broadcast.Part) {
		publishTimes[part.Height] = max(publishTimes[part.Height], int64(binary.BigEndian.Uint64(part.Data)))
		if receivedCounts[part.Height]++; receivedCounts[part.Height] == *partCount {
			result.CompletionTimes = append(result.CompletionTimes, time.Since(time.Unix(0, publishTimes[part.Height])).Round(time.Millisecond))
		}
	}
}

func runWorker() error {
	mode, err := broadcast.ParseMode(*modeName)
	if err != nil {
		return err
	}
	members, peers := listValidators()
	validators, err := types.NewValidatorSet(members)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", peers[*workerIndex].Address)
	if err != nil {
		return err
	}
	var result report
	var service *broadcast.Service
	key, loop := getNodeKey(*workerIndex), eventloop.NewRunner()
	network, err := p2p.New(p2p.Config{NodeKey: key, Listener: listener, OnMessage: func(peer transport.PeerID, _ transport.Channel, payload []byte) {
		service.HandleMessage(peer, payload)
	}})
	if err != nil {
		return err
	}
	service = broadcast.New(broadcast.Config{Loop: loop, Network: network, NodeKey: key, Mode: mode, OnPart: newPartRecorder(&result)})
	loop.Start()
	network.SetPeers(peers)
	go network.Run(context.Background())

	launchTime := time.Unix(0, *launchTimeNs)
	for ; len(network.GetConnectedPeers()) < len(peers)-1; time.Sleep(20 * time.Millisecond) {
		if time.Since(launchTime) > *startupPeriod {
			return fmt.Errorf("%d links are up after -startup=%v", len(network.GetConnectedPeers()), *startupPeriod)
		}
	}
	result.MeshTime = time.Since(launchTime)
	startTime := launchTime.Add(*startupPeriod)
	time.Sleep(time.Until(startTime))
	startCPUTime := getCPUTime()
	for index := range *heightCount {
		view := &schedule.View{Context: types.Context{Height: types.Height(index + 1)}, Parameters: types.NewDefaultParameters(), Validators: validators}
		runHeight(service, view, startTime.Add(time.Duration(index)*time.Second))
	}
	loop.Stop()
	statistics := network.GetChannelStatistics(transport.Broadcast)
	result.CPUTime, result.ReceivedMessages, result.ReceivedBytes = getCPUTime()-startCPUTime, statistics.ReceivedMessages, statistics.ReceivedBytes
	time.Sleep(time.Second) // The other processes end their measurement before the links close.
	return json.NewEncoder(os.Stdout).Encode(result)
}

func runHeight(service *broadcast.Service, view *schedule.View, startTime time.Time) {
	service.SetView(view)
	for index := 0; index < *partCount && *blockBytes > 0 && view.GetProposer(0) == *workerIndex; index++ {
		time.Sleep(time.Until(startTime.Add(streamPeriod * time.Duration(index+1) / time.Duration(*partCount))))
		data := make([]byte, max(*blockBytes / *partCount, 8))
		binary.BigEndian.PutUint64(data, uint64(time.Now().UnixNano()))
		service.Publish(view.GetHeight(), 0, uint32(index), data)
	}
	time.Sleep(time.Until(startTime.Add(time.Second)))
}
