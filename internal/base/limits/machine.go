package limits

import "cmp"

// The buffers of the data path, in units of Machine.GetBufferUnit. They are ceilings, which only a backlog reaches.
const (
	// PoolUnits is shared between a node's parents. One parent's share is about twice what a root relays.
	PoolUnits = 7
	// SubmittedUnits bounds the bundles of a node's own clients.
	SubmittedUnits = 6
	// ReceivedUnits bounds the verified bundles of peers, and separately the unverified ones that are outside the pool.
	ReceivedUnits = 3
	// LookaheadUnits bounds the pooled bundles that wait for their checks, or for their slice. Most of their bytes are the pool's.
	LookaheadUnits = 2
	// ForwardPassesPerUnit passes of an entry node, which take 0.64 s, forward one unit.
	ForwardPassesPerUnit = 128

	// MinBufferUnit holds a second of 250,000 transfers with UUID references.
	MinBufferUnit = 16 << 20
	// bufferUnitPerCore holds a second of what one core sustains beside the API and the indexes.
	bufferUnitPerCore = 8 << 20
	// initialWorkPerCore is about what a core checks in a second. An unknown machine is assumed to have two.
	initialWorkPerCore = 200_000
)

// Machine sizes a node's jobs and buffers. The zero value is the smallest one, and no consensus rule depends on it.
type Machine struct{ CoreCount int }

// GetJobCount returns the number of jobs in which one stage verifies and prepares bundles. It leaves one core to the
// serial stages and the votes. A second job lets a small one pass a large one, even on one core.
func (m Machine) GetJobCount() int { return max(m.CoreCount-1, 2) }

// GetJobCoreCount returns the number of cores that the jobs of all stages may fill. The others execute, relay, index and serve clients.
func (m Machine) GetJobCoreCount() int { return max(m.CoreCount/2, 1) }

// GetBufferUnit returns the bytes of the largest block that the chain allows and the machine can sustain. So a higher
// maxBlockBytes does not let peers fill the memory of a small machine.
func (m Machine) GetBufferUnit(maxBlockBytes uint64) int {
	return max(min(int(maxBlockBytes), m.CoreCount*bufferUnitPerCore), MinBufferUnit)
}

// GetInitialWork returns the block work that a node assumes it can check, until it has measured that.
func (m Machine) GetInitialWork() uint64 {
	return uint64(initialWorkPerCore * cmp.Or(m.CoreCount, 2))
}
