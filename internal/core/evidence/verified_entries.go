package evidence

import (
	"runtime"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minChunkEntryCount is the number of entries below which another goroutine is not worth its own final exponentiation.
const minChunkEntryCount = 8

// ApplyVerified is Apply for execution. From types.Protocol5 on, an entry whose signatures fail under the replicated validator sets
// commits no identity and uses no quota, whoever has certified its block.
func (r *Registry) ApplyVerified(view *schedule.View, list []types.Evidence, scheme types.Scheme) (*Registry, []types.Offense, error) {
	registry, offenses, err := r.Apply(view, list)
	if err != nil || len(list) == 0 || view.Protocol < types.Protocol5 {
		return registry, offenses, err
	}
	section, claims := r.BeginSection(view), make([]*Claim, len(list))
	for index := range list {
		if claims[index], err = section.Analyze(&list[index]); err != nil {
			return nil, nil, err
		}
	}
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(claims, max(minChunkEntryCount, len(claims)/runtime.GOMAXPROCS(0)+1)) {
		workers.Go(func() { clearInvalidClaims(scheme, chunk) })
	}
	workers.Wait()
	for _, claim := range claims {
		if claim != nil {
			_ = section.Add(claim) // Apply has decided the block's validity. An entry that fails here commits nothing.
		}
	}
	return &section.registry, slices.Concat(section.offensesByEntry...), nil
}

// clearInvalidClaims sets each of claims to nil that has an invalid signature.
func clearInvalidClaims(scheme types.Scheme, claims []*Claim) {
	checks := make([]types.SignatureCheck, 0, 2*len(claims))
	for _, claim := range claims {
		checks = append(checks, claim.Checks[:]...)
	}
	if scheme.Verify(checks...) {
		return
	}
	for index, claim := range claims {
		if !scheme.Verify(claim.Checks[:]...) {
			claims[index] = nil
		}
	}
}
