package config

// NewValidatorDefault returns the configuration of a new validator, whether a firm founds it or a devnet.
func NewValidatorDefault(name string) Config {
	settings := NewDefault()
	settings.Name, settings.ValidatorKeyFile = name, "validator.key"
	// A new consortium has no follower, so otherwise no node could serve a statement.
	settings.Index.Statements, settings.Index.PruneStatements = true, true
	return settings
}
