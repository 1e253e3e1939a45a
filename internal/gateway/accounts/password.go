package accounts

// An account's AuthString is empty without a password, or has one of three forms. See journal/authentication.md.
//
//	native  *HEX(SHA1(SHA1(password)))                      IDENTIFIED WITH mysql_native_password, as in MySQL
//	salted  $A$005$...                                      IDENTIFIED WITH caching_sha2_password, as in MySQL
//	dual    the native form, $HEX(SHA256(SHA256(password))) the default, which verifies the scramble of either plugin

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
)

const (
	nativePlugin = string(mysql.MysqlNativePassword)
	sha2Plugin   = string(mysql.CachingSha2Password)
	// maxPasswordBytes is MySQL's limit for the salted form, whose cost is quadratic in the length.
	maxPasswordBytes = 256
)

func computeSHA2Hash(password string) []byte {
	hash := sha256.Sum256([]byte(password))
	hash = sha256.Sum256(hash[:])
	return hash[:]
}

func formatNativeHash(password string) string {
	authString, _ := plan.AuthenticationMysqlNativePassword(password).AuthString() // It cannot fail.
	return authString
}

func formatDualHash(password string) string {
	if password == "" {
		return ""
	}
	return fmt.Sprintf("%s$%X", formatNativeHash(password), computeSHA2Hash(password))
}

func isSaltedHash(authString string) bool { return strings.HasPrefix(authString, "$") }

// verifier is a decoded AuthString. It is safe for concurrent use, and its zero value accepts nothing.
type verifier struct {
	// nativeHash and saltedHash are "" if the account lacks that form.
	nativeHash, saltedHash string
	// sha2Hash is that of the dual form, or else is cached by the first verifyPassword that succeeds.
	sha2Hash atomic.Pointer[[]byte]
}

func newVerifier(authString string) *verifier {
	if isSaltedHash(authString) {
		return &verifier{saltedHash: authString}
	}
	nativeHash, suffix, _ := strings.Cut(authString, "$")
	created := &verifier{nativeHash: nativeHash}
	if hash, err := hex.DecodeString(suffix); err == nil && len(hash) == sha256.Size {
		created.sha2Hash.Store(&hash)
	}
	return created
}

func (verifier *verifier) verifyNativeScramble(salt, response []byte) bool {
	if verifier.nativeHash == "" {
		return false
	}
	hash, err := mysql.DecodeMysqlNativePasswordHex(verifier.nativeHash)
	return err == nil && len(response) == len(hash) && mysql.VerifyHashedMysqlNativePassword(response, salt, hash)
}

// verifySHA2Scramble requires a response of sha256.Size bytes.
func (verifier *verifier) verifySHA2Scramble(salt, response []byte) bool {
	hash := verifier.sha2Hash.Load()
	return hash != nil && mysql.VerifyHashedCachingSha2Password(response, salt, *hash)
}

// isSlow reports whether verifyPassword needs the thousands of rounds of the salted form.
func (verifier *verifier) isSlow() bool {
	return verifier.saltedHash != "" && verifier.sha2Hash.Load() == nil
}

func (verifier *verifier) verifyPassword(password string) bool {
	hash := computeSHA2Hash(password)
	if expected := verifier.sha2Hash.Load(); expected != nil {
		return subtle.ConstantTimeCompare(hash, *expected) == 1
	}
	actual, expected := []byte(formatNativeHash(password)), verifier.nativeHash
	if verifier.saltedHash != "" && len(password) <= maxPasswordBytes {
		_, iterationCount, salt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(verifier.saltedHash))
		if expected = verifier.saltedHash; err == nil {
			actual, err = mysql.SerializeCachingSha2PasswordAuthString(password, salt, iterationCount)
		}
		if err != nil {
			return false
		}
	}
	if expected == "" || subtle.ConstantTimeCompare(actual, []byte(expected)) != 1 {
		return false
	}
	verifier.sha2Hash.Store(&hash)
	return true
}
