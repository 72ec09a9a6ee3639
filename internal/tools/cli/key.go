package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/crypto/pkcs11key"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
)

func newKeyCommand() *cobra.Command {
	printPublicKey := func(command *cobra.Command, arguments []string) error {
		key, err := keyfile.OpenFirmKey(arguments[0])
		if err != nil {
			return newUsageError(err)
		}
		fmt.Fprintln(command.OutOrStdout(), key.GetPublicKey())
		return nil
	}
	generate := &cobra.Command{
		Use: "generate FILE|URI", Short: "Create a key in a file that only its owner can read, or in a PKCS #11 token, and print the public key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := generateKey(arguments[0]); err != nil {
				return newUsageError(err)
			}
			return printPublicKey(command, arguments)
		},
	}
	show := &cobra.Command{Use: "show FILE|URI", Short: "Print the public key of a key file or a PKCS #11 URI", Args: cobra.ExactArgs(1), RunE: printPublicKey}
	return newCommandGroup("key", "Create the keys of firms and auditors", generate, show)
}

func generateKey(location string) error {
	if !keyfile.IsURI(location) {
		return keyfile.Write(location, keyfile.Ed25519, crypto.GenerateSeed())
	}
	_, err := pkcs11key.GenerateKey(location)
	return err
}

func parsePublicKey(text string) (key crypto.Ed25519PublicKey, err error) {
	if err := key.UnmarshalText([]byte(strings.ToLower(text))); err != nil {
		return key, fmt.Errorf("public key %.80q: %w", text, err)
	}
	return key, nil
}

// addAdminKeyFlag defines the required flag --key of a command that signs offline.
func addAdminKeyFlag(command *cobra.Command) (readKey func() (*crypto.Ed25519PrivateKey, error)) {
	var path string
	addFileFlag(command, &path, "key", "key", "`FILE` or PKCS #11 URI of an admin key of the firm")
	requireFlags(command, "key")
	return func() (*crypto.Ed25519PrivateKey, error) { return keyfile.OpenFirmKey(path) }
}
