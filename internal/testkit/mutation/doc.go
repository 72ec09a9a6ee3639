// Package mutation checks the tests: it removes one safety or liveness rule at a time from the
// production source, through the compiler's overlay, and requires that a test then fails. No rule
// has a switch in production code.
//
//	go test ./internal/testkit/mutation -v -timeout 1h -mutation.run
package mutation
