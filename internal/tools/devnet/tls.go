package devnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/privatefile"
)

// certificateAuthority issues the API certificates of a devnet on several hosts. Its key derives from the
// seed, so every host that runs the same init accepts the others' certificates.
type certificateAuthority struct {
	secrets     secretSource
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
}

func newCertificateAuthority(secrets secretSource) (*certificateAuthority, error) {
	key, err := deriveTLSKey(secrets, "tls-authority")
	if err != nil {
		return nil, err
	}
	template := newCertificateTemplate("Zuvaro devnet authority")
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &certificateAuthority{secrets, key, certificate}, err
}

func (a *certificateAuthority) writeCertificate(path string) error {
	return writePEM(path, "CERTIFICATE", a.certificate.Raw)
}

// issueCertificate writes the server certificate and the key of one node.
func (a *certificateAuthority) issueCertificate(node Node, certificatePath, keyPath string) error {
	key, err := deriveTLSKey(a.secrets, "tls-server/"+node.Name)
	if err != nil {
		return err
	}
	template := newCertificateTemplate(node.Name)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if address := net.ParseIP(node.Host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{node.Host}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate)
}

func deriveTLSKey(secrets secretSource, label string) (*ecdsa.PrivateKey, error) {
	scalar := secrets.deriveSecret(label)
	scalar[0] &= 0x7f // Below the order of P-256.
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
}

func newCertificateTemplate(commonName string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: commonName},
		NotBefore: now.AddDate(0, 0, -7), // Tolerates clock fault tests.
		NotAfter:  now.AddDate(2, 0, 0),
	}
}

func writePEM(path, blockType string, content []byte) error {
	return privatefile.Create(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}
