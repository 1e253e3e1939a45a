package accounts

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"runtime"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	"golang.org/x/sync/semaphore"

	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/sqlerror"
)

// getLoginKey returns the key with which a client without TLS encrypts its password.
var getLoginKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// slowLoginSlots leaves most processors to statements, however many logins need RSA or a salted hash.
var slowLoginSlots = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4)))

// AuthenticateClient completes a login from the IP address host, and returns the account's name.
func (registry *Registry) AuthenticateClient(ctx context.Context, conn *wire.Conn, login wire.Login, host string) (sql.Client, error) {
	if err := registry.ConfirmAccounts(ctx, login.User); err != nil {
		return sql.Client{}, err
	}
	matched := registry.matchAccount(login.User, host)
	if matched == nil || matched.Locked && !hasRecoveryLock(matched.User) || !matched.allowsTransport(conn.GetCipherSuite()) {
		// Such a user gets the same exchange as a wrong password.
		matched = &Account{User: &mysql_db.User{Plugin: sha2Plugin, AuthString: "invalid"}, verifier: &verifier{}}
	}
	switch isVerified, err := matched.verifyLogin(ctx, conn, login); {
	case err != nil:
		return sql.Client{}, err
	case !isVerified:
		return sql.Client{}, sqlerror.AccessDenied.New("Access denied for user '%s'", login.User)
	case matched.Locked:
		return sql.Client{}, sqlerror.AccountLocked.New("Access denied for user %s. Account is locked by accept-old-meta until ALTER USER ... ACCOUNT UNLOCK", matched.UserHostToString("'"))
	}
	return sql.Client{User: matched.User.User, Address: matched.Host, Capabilities: conn.Capabilities & mysql.CapabilityClientFoundRows}, nil
}

// allowsTransport applies the account's REQUIRE clause. cipherSuite is "" without TLS.
func (account *Account) allowsTransport(cipherSuite string) bool {
	switch account.SslType {
	case "":
		return true
	case "ANY":
		return cipherSuite != ""
	}
	return cipherSuite != "" && cipherSuite == account.SslCipher && account.X509Issuer == "" && account.X509Subject == ""
}

// choosePlugin keeps the client's plugin if it can, because the client may lack the other one.
func (account *Account) choosePlugin(clientPlugin string, usesTLS bool) string {
	// Without TLS, the native form needs RSA under sha2Plugin, which most clients must be configured to allow.
	if isSaltedHash(account.AuthString) || clientPlugin == sha2Plugin && (usesTLS || account.Plugin == sha2Plugin || account.AuthString == "") {
		return sha2Plugin
	}
	return nativePlugin
}

func (account *Account) verifyLogin(ctx context.Context, conn *wire.Conn, login wire.Login) (isVerified bool, err error) {
	plugin := account.choosePlugin(login.Plugin, conn.GetCipherSuite() != "")
	salt, response, err := conn.ReadScramble(login, plugin)
	switch {
	case err != nil:
		return false, err
	case account.AuthString == "":
		// A stored account with IDENTIFIED ... AS 'hash' has only an Identity, and must not count as passwordless.
		return account.Identity == "" && (len(response) == 0 || string(response) == "\x00"), nil
	case plugin == nativePlugin:
		return account.verifier.verifyNativeScramble(salt, response), nil
	case len(response) != sha256.Size:
		return false, nil
	case account.verifier.verifySHA2Scramble(salt, response):
		conn.AcceptScramble()
		return true, nil
	}
	return runFullAuthentication(ctx, conn, account.verifier)
}

// runFullAuthentication has the client send its password, under TLS or else encrypted with RSA.
func runFullAuthentication(ctx context.Context, conn *wire.Conn, verifier *verifier) (isVerified bool, err error) {
	decodePassword, err := conn.ReadPassword(getLoginKey)
	if err != nil {
		return false, err
	}
	if conn.GetCipherSuite() == "" || verifier.isSlow() {
		if slowLoginSlots.Acquire(ctx, 1) != nil {
			return false, sqlerror.TooManyConnections.New("Too many connections wait for the verification of a password")
		}
		defer slowLoginSlots.Release(1)
	}
	password, isValid := decodePassword()
	return isValid && verifier.verifyPassword(password), nil
}
