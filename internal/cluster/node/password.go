package node

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"rangefill/internal/rpc"
)

const (
	// RootUser is the SQL and HTTP account whose password is in the certificate directory.
	RootUser = "root"
	// RootPasswordFileName is the name of the password file in the certificate directory.
	RootPasswordFileName = "root.password"
)

// CreateCredentials writes new certificates and a random root password to certsDirectory. If it
// already has certificates, the error wraps fs.ErrExist.
func CreateCredentials(certsDirectory string) error {
	if err := rpc.CreateCertificates(certsDirectory); err != nil {
		return err
	}
	return WriteFileAtomically(filepath.Join(certsDirectory, RootPasswordFileName), []byte(rand.Text()+"\n"))
}

// ReadRootPassword returns the password in certsDirectory.
func ReadRootPassword(certsDirectory string) (string, error) {
	path := filepath.Join(certsDirectory, RootPasswordFileName)
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the root password; --certs-dir must be a copy of the directory from `rangefill certs create`: %w", err)
	}
	password := strings.TrimSpace(string(contents))
	if password == "" {
		return "", fmt.Errorf("password file %s is empty", path)
	}
	return password, nil
}
