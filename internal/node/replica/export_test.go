package replica

// WithIgnoredAttestations returns the config of a node that, if isIgnoring, admits bundles without attestations.
func (c Config) WithIgnoredAttestations(isIgnoring bool) Config {
	c.ignoresAttestations = isIgnoring
	return c
}
