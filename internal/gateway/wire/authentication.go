package wire

import (
	"bytes"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
)

// The messages of caching_sha2_password.
const (
	moreDataHeader            = 1
	publicKeyRequest          = 2
	fastAuthenticationSuccess = 3
	fullAuthenticationRequest = 4
)

// ReadScramble returns the client's response to salt under plugin, to which it switches if necessary.
func (conn *Conn) ReadScramble(login Login, plugin string) (salt, response []byte, err error) {
	if conn.plugin = plugin; login.Plugin == plugin && !login.needsSalt {
		return conn.salt, login.response, nil
	}
	if conn.salt, err = mysql.NewSalt(); err != nil {
		return nil, nil, err
	}
	conn.WritePacket(slices.Concat([]byte{eofHeader}, []byte(plugin), []byte{0}, conn.salt, []byte{0}))
	decoder := conn.exchangePackets()
	return conn.salt, decoder.Remainder, decoder.Err
}

// AcceptScramble tells a client of caching_sha2_password that it need not send its password.
func (conn *Conn) AcceptScramble() {
	conn.WritePacket([]byte{moreDataHeader, fastAuthenticationSuccess})
}

// ReadPassword requests the full authentication of caching_sha2_password. Without TLS, the client encrypts its password
// with the result of getKey, and decodePassword is slow. It does not wait for the client.
func (conn *Conn) ReadPassword(getKey func() (*rsa.PrivateKey, error)) (decodePassword func() (password string, isValid bool), err error) {
	conn.WritePacket([]byte{moreDataHeader, fullAuthenticationRequest})
	decoder := conn.exchangePackets()
	if decoder.Err != nil || conn.GetCipherSuite() != "" {
		return func() (string, bool) { return cutTerminator(decoder.Remainder) }, decoder.Err
	}
	key, err := getKey()
	if err != nil {
		return nil, err
	}
	if bytes.Equal(decoder.Remainder, []byte{publicKeyRequest}) {
		encodedKey, err := x509.MarshalPKIXPublicKey(&key.PublicKey)
		if err != nil {
			return nil, err
		}
		conn.WritePacket(append([]byte{moreDataHeader}, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encodedKey})...))
		decoder = conn.exchangePackets()
	}
	return func() (string, bool) {
		plaintext, err := rsa.DecryptOAEP(sha1.New(), nil, key, decoder.Remainder, nil)
		if err != nil {
			return "", false
		}
		for index := range plaintext {
			plaintext[index] ^= conn.salt[index%len(conn.salt)]
		}
		return cutTerminator(plaintext)
	}, decoder.Err
}

func cutTerminator(text []byte) (_ string, isTerminated bool) {
	return strings.CutSuffix(string(text), "\x00")
}
