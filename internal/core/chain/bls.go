package chain

// Every program that executes blocks uses one BLS library, which signs in constant time.
import _ "github.com/zuvaro-exchange-union/zuvaro/internal/base/bls/native" // Selects blst.
