//go:build cgo

package pkcs11key

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/miekg/pkcs11"
)

// minRestartInterval spaces the restarts of a library, each of which ends the sessions of all keys.
const minRestartInterval = time.Second

// library is the state that all keys of the process share. It covers every module, because two paths can name one.
var library struct {
	// The mutex is held for reading during a signing, and for writing around C_Initialize and C_Finalize.
	sync.RWMutex
	// generation counts the restarts. A restart can give a handle of an earlier generation to another key.
	generation  uint64
	restartTime time.Time
}

// restartLibrary makes the library read its tokens again. It does nothing while another key signs, or soon after a restart.
func restartLibrary(module *pkcs11.Ctx) (isRestarted bool, err error) {
	if !library.TryLock() {
		return false, nil
	}
	defer library.Unlock()
	if time.Since(library.restartTime) < minRestartInterval {
		return false, nil
	}
	library.generation, library.restartTime = library.generation+1, time.Now()
	if err := module.Finalize(); err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_NOT_INITIALIZED)) {
		return false, fmt.Errorf("finalize the library: %w", err)
	}
	if err := module.Initialize(); err != nil {
		return false, fmt.Errorf("initialize the library again: %w", err)
	}
	return true, nil
}

// loginState is shared by the keys of one token.
type loginState struct {
	// The mutex is held during a login.
	sync.Mutex
	refusedPINs []string
}

var loginStates sync.Map

func getLoginState(manufacturer, serialNumber, label string) *loginState {
	state, _ := loginStates.LoadOrStore([...]string{manufacturer, serialNumber, label}, new(loginState))
	return state.(*loginState) //nolint:forcetypeassert // The map has nothing else.
}
