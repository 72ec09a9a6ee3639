module github.com/zuvaro-exchange-union/zuvaro

go 1.26.0

require (
	connectrpc.com/connect v1.21.1
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a
	github.com/pk910/hashtree-bindings v0.2.6
	github.com/supranational/blst v0.3.17
	golang.org/x/sys v0.50.0
	google.golang.org/protobuf v1.36.12
)

require (
	github.com/klauspost/cpuid/v2 v2.3.0 // indirect
	golang.org/x/crypto v0.0.0-20220321153916-2c7772ba3064 // indirect
)
