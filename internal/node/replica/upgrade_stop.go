package replica

import "fmt"

// missingUpgradeError replaces the text of cause, which would accuse a quorum that has merely upgraded.
type missingUpgradeError struct {
	cause    error
	upgrades []string
}

func (e missingUpgradeError) Error() string {
	return fmt.Sprintf("governance stopped the chain, and a quorum has resumed it; install the upgrades %q and list them in completed_upgrades", e.upgrades)
}

func (e missingUpgradeError) Unwrap() error { return e.cause }
