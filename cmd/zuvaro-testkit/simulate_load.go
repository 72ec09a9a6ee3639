package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simload"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

var topologies = map[string]func() *simnet.Topology{
	"local": simnet.NewLocalTopology, "regional": simnet.NewRegionalTopology, "global": simnet.NewGlobalTopology,
}

func newSimulateLoadCommand() *cobra.Command {
	var options simload.Options
	var load simload.Load
	var networkName string
	var brokenPairRate, uplinkMegabits, cutOffShare float64
	var hasTunnels bool
	var cutOffTime time.Duration
	command := &cobra.Command{
		Use: "simulate-load", Args: cobra.NoArgs,
		Short: "Measure latency and traffic of many replicas on a simulated network",
		RunE: func(command *cobra.Command, _ []string) error {
			if topologies[networkName] == nil {
				return fmt.Errorf("--network is %q, expected local, regional or global", networkName)
			}
			options.Topology = topologies[networkName]()
			options.Topology.BrokenPairRate, options.Topology.BrokenPairSeed = brokenPairRate, options.Seed
			if uplinkMegabits > 0 {
				options.Topology.UplinkBytesPerSecond, options.Topology.MaxUplinkDelay = max(int64(uplinkMegabits*1e6/8), 1), 50*time.Millisecond
			}
			cluster, err := simload.NewCluster(options)
			if err != nil {
				return err
			}
			if hasTunnels {
				cluster.StartTunnels()
			}
			if cutOffShare > 0 {
				cluster.ScheduleCutOff(load.WarmUp+cutOffTime, cutOffShare)
			}
			report, err := cluster.Run(load)
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&networkName, "network", "global", "local, regional or global")
	flags.Float64Var(&brokenPairRate, "broken-pairs", 0, "share of the pairs of validators that cannot connect")
	flags.StringVar((*string)(&options.Fault), "fault", "", "what 30% of the power does: drop (relay no block data) or censor (propose empty blocks)")
	flags.IntVar(&options.ValidatorCount, "validators", 40, "number of validators")
	flags.IntVar(&options.ValidatorsPerMachine, "validators-per-machine", 1, "number of validators that share a machine")
	flags.IntVar(&options.CoresPerMachine, "cores", 0, "cores of a machine; with 0, work takes no time")
	flags.DurationVar(&options.PairingTime, "pairing-time", 0, "with --cores, the processor time of a check of consensus signatures")
	flags.IntVar(&options.ExtraRowCount, "extra-rows", 0, "with --cores, charge each transfer the processor time of this many more")
	flags.BoolVar(&hasTunnels, "tunnels", false, "charge each machine 0.15 ms for a message, and 3 ms for a path that was idle for 30 s")
	flags.Float64Var(&cutOffShare, "cut-off", 0, "share of the machines, drawn at random, that are silently cut off")
	flags.DurationVar(&cutOffTime, "cut-off-time", time.Second, "measured time after which --cut-off happens")
	flags.IntVar(&options.SlowMachineCount, "slow-machines", 0, "number of machines whose cores are four times slower")
	flags.Float64Var(&uplinkMegabits, "uplink-megabits", 0, "uplink of a machine in Mbit/s, which buffers 50 ms; with 0, that of --network")
	flags.IntVar(&load.QuietTransfersPerSecond, "quiet-rate", 0, "transfers a second of the smallest firm, which then takes no part in --rate")
	flags.BoolVar(&options.SkipsAdmission, "skip-admission", false, "let the entry nodes ignore their windows")
	flags.BoolVar(&load.KeepsBacklog, "keep-backlog", false, "let the clients send a refused batch again after each commit")
	flags.DurationVar(&load.FailoverTimeout, "failover-timeout", 0, "time without a commit after which the clients send a batch to a further node; with 0, never")
	flags.BoolVar(&options.SpreadsFirms, "spread-firms", false, "spread each firm's validators over the sites")
	flags.DurationVar(&options.BlockInterval, "block-interval", time.Second, "block interval")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the powers, the load and the network")
	flags.IntVar(&load.TransfersPerSecond, "rate", 15_000, "transfers a second")
	flags.IntVar(&load.TransfersPerBatch, "batch-size", 50, "transfers a batch")
	flags.DurationVar(&load.WarmUp, "warm-up", 3*time.Second, "simulated time of load before the measurement")
	flags.DurationVar(&load.Duration, "duration", 10*time.Second, "simulated time that is measured")
	return command
}
