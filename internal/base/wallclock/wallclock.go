// Package wallclock is the time of day that a node compares with the clocks of other machines.
package wallclock

import "time"

// GetTime returns the time of day. A test program may replace it before it starts a node.
var GetTime = time.Now
