// Package knownissue marks a test of an open bug as expected to fail.
package knownissue

import "testing"

// ExpectFailure passes only while the known issue with the given id breaks its promise. violation is the result of
// the test's check of that promise, and is nil if the promise holds. An error of the test's setup is no violation:
// report it with t.Fatal. docs/known-issues.md lists each id, except that the README lists, under "Known issues",
// the bugs that lose data or give a wrong answer.
func ExpectFailure(t testing.TB, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q did not occur: assert its promise in this test, and remove its row from the known issues", id)
		return
	}
	t.Logf("expected failure of known issue %q: %v", id, violation)
}
