// Package rpc is the transport between nodes: certificates, mutual TLS, frame connections for the
// small and frequent messages, and tuned gRPC servers and connections for the rest.
//
// Invariants:
//   - Both ends of every connection present a certificate signed by the cluster's authority.
//   - No request passes between processes of different protocol versions.
//   - A call to a dead, paused or partitioned peer fails within a few seconds, even without a deadline.
//   - Sending a frame never waits for the peer, and the unwritten bytes of a connection are bounded.
package rpc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// The files in a certificate directory. Every node and client of a cluster uses a copy of all three.
const (
	AuthorityFileName   = "ca.crt"
	CertificateFileName = "node.crt"
	KeyFileName         = "node.key"
)

// ServerName is the name in the node certificate. Clients verify it instead of the dialled host,
// so the certificate is valid on any address.
const ServerName = "rangefill"

const (
	certificateLifetime = 20 * 365 * 24 * time.Hour
	// certificateBackdating makes a new certificate valid on machines whose clocks are behind.
	certificateBackdating = 365 * 24 * time.Hour
)

// Credentials are the loaded contents of a certificate directory.
type Credentials struct {
	// Directory holds the files; etcd's peer transport reads them itself.
	Directory   string
	certificate tls.Certificate
	authorities *x509.CertPool
	versions    versionState
}

// CreateCertificates writes a new authority certificate, node certificate and node key to
// directory. The authority's key is discarded. If directory already has certificates, it returns an
// error that wraps fs.ErrExist.
func CreateCertificates(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, AuthorityFileName)); err == nil {
		return fmt.Errorf("certificate directory %s has certificates; use them or choose another directory: %w", directory, fs.ErrExist)
	}
	authority, authorityKey, err := issueCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "rangefill authority " + rand.Text()},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil, nil)
	if err != nil {
		return err
	}
	certificate, key, err := issueCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: ServerName}, DNSNames: []string{ServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, authorityKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode node key: %w", err)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create certificate directory: %w", err)
	}
	// The authority is written last: its presence marks a complete directory.
	if err := writePEMFile(filepath.Join(directory, KeyFileName), "PRIVATE KEY", encodedKey); err != nil {
		return err
	}
	if err := writePEMFile(filepath.Join(directory, CertificateFileName), "CERTIFICATE", certificate.Raw); err != nil {
		return err
	}
	return writePEMFile(filepath.Join(directory, AuthorityFileName), "CERTIFICATE", authority.Raw)
}

// issueCertificate signs template with issuerKey, or with the new key if issuer is nil.
func issueCertificate(template, issuer *x509.Certificate, issuerKey *ecdsa.PrivateKey) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-certificateBackdating), time.Now().Add(certificateLifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, nil, fmt.Errorf("sign certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

func writePEMFile(path, blockType string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: contents}), file.Sync(), file.Close())
}

// LoadCredentials reads a directory that CreateCertificates wrote.
func LoadCredentials(directory string) (*Credentials, error) {
	wrapError := func(err error) error {
		return fmt.Errorf("load certificates from %q: %w (run `rangefill certs create --certs-dir DIR` once and copy DIR to every machine)", directory, err)
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName))
	if err != nil {
		return nil, wrapError(err)
	}
	authority, err := os.ReadFile(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, wrapError(err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authority) {
		return nil, wrapError(fmt.Errorf("%s holds no PEM certificate", AuthorityFileName))
	}
	credentials := &Credentials{Directory: directory, certificate: certificate, authorities: authorities}
	return credentials, credentials.RefuseProtocolsBelow(OldestProtocolVersion)
}

// MakeTLSConfig returns a mutual TLS configuration for either end of a connection.
func (credentials *Credentials) MakeTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{credentials.certificate},
		ServerName:   ServerName,
		RootCAs:      credentials.authorities,
		ClientCAs:    credentials.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Small initial records help browsers render early; here they only add overhead.
		DynamicRecordSizingDisabled: true,
	}
}
