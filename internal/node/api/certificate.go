package api

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Certificate is the TLS certificate of the API, which can be replaced while the node runs. It is safe for concurrent use.
type Certificate struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[loadedCertificate]
}

type loadedCertificate struct {
	tls.Certificate
	// notBefore and notAfter bound the time in which the whole chain is valid.
	notBefore, notAfter time.Time
}

// LoadCertificate reads a certificate chain and its key. It accepts an expired one, because a validator must still vote.
func LoadCertificate(certificateFile, keyFile string) (*Certificate, error) {
	c := &Certificate{certificateFile: certificateFile, keyFile: keyFile}
	loaded, err := c.readFiles()
	if err != nil {
		return nil, err
	}
	c.current.Store(loaded)
	return c, nil
}

func (c *Certificate) readFiles() (*loadedCertificate, error) {
	pair, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	var chain []*x509.Certificate
	if err == nil {
		chain, err = x509.ParseCertificates(bytes.Join(pair.Certificate, nil))
	}
	if err != nil {
		return nil, fmt.Errorf("load API TLS certificate %s: %w", c.certificateFile, err)
	}
	return &loadedCertificate{
		Certificate: pair,
		notBefore:   slices.MaxFunc(chain, func(left, right *x509.Certificate) int { return left.NotBefore.Compare(right.NotBefore) }).NotBefore,
		notAfter:    slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter,
	}, nil
}

// Reload reads the files again, for new connections. It changes nothing unless they hold a certificate that is valid now.
func (c *Certificate) Reload() error {
	loaded, err := c.readFiles()
	if err == nil {
		err = loaded.checkValidity()
	}
	if err == nil {
		c.current.Store(loaded)
	}
	return err
}

// GetValidity returns the time in which clients accept the certificate.
func (c *Certificate) GetValidity() (notBefore, notAfter time.Time) {
	loaded := c.current.Load()
	return loaded.notBefore, loaded.notAfter
}

// CheckValidity returns an error if clients refuse the certificate now.
func (c *Certificate) CheckValidity() error { return c.current.Load().checkValidity() }

func (l *loadedCertificate) checkValidity() error {
	if now := time.Now(); now.Before(l.notBefore) || now.After(l.notAfter) {
		return fmt.Errorf("the API certificate is valid only from %s to %s", l.notBefore.Format(time.RFC3339), l.notAfter.Format(time.RFC3339))
	}
	return nil
}
