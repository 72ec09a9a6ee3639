package codec

import (
	"fmt"
	"reflect"
)

// readFunctions is written only during package initialization.
var readFunctions = map[reflect.Type]any{}

// Register lets the module's other packages obtain the unexported read functions of a public package. Exporting
// them would put Reader, which no outside program can create, into the public API. It must be called from init.
func Register(functions ...any) {
	for _, function := range functions {
		readFunctions[reflect.TypeOf(function)] = function
	}
}

// MustFind returns the registered function of type F. Call it in a variable's initializer, so that a missing
// registration panics at every start.
func MustFind[F any]() F {
	function, isFound := readFunctions[reflect.TypeFor[F]()].(F)
	if !isFound {
		panic(fmt.Sprintf("no function of type %v is registered", reflect.TypeFor[F]()))
	}
	return function
}
