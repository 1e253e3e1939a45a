package accounts

import (
	"cmp"
	"context"
	"crypto/subtle"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/sqlerror"
)

// AuthenticateClient completes a login from the IP address host, and returns the account's name.
func (registry *Registry) AuthenticateClient(ctx context.Context, conn *wire.Conn, login wire.Login, host string) (sql.Client, error) {
	if err := registry.ConfirmAccounts(ctx, login.User); err != nil {
		return sql.Client{}, err
	}
	matched, plugin := registry.matchAccount(login.User, host), string(mysql.MysqlNativePassword)
	if matched != nil {
		plugin = matched.Plugin
	}
	// An unknown user gets the same exchange as a wrong password.
	salt, response, err := conn.ReadScramble(login, plugin)
	if err != nil {
		return sql.Client{}, err
	}
	if matched == nil || matched.Locked && !hasRecoveryLock(matched.User) || !matched.allowsTransport(conn.GetCipherSuite()) || !matched.verifyPassword(conn, salt, response) {
		return sql.Client{}, sqlerror.AccessDenied.New("Access denied for user '%s'", login.User)
	}
	if matched.Locked {
		return sql.Client{}, sqlerror.AccountLocked.New("Access denied for user %s. Account is locked by accept-old-meta until ALTER USER ... ACCOUNT UNLOCK", matched.UserHostToString("'"))
	}
	return sql.Client{User: matched.User.User, Address: matched.Host, Capabilities: conn.Capabilities & mysql.CapabilityClientFoundRows}, nil
}

// matchAccount returns the account of user with the most specific host pattern that matches host, or nil.
func (registry *Registry) matchAccount(user, host string) *Account {
	var matches []*Account
	for name, candidate := range *registry.byName.Load() {
		if name.User == user && (matchHost(name.Host, host) || net.ParseIP(host).IsLoopback() && matchHost(name.Host, "localhost")) {
			matches = append(matches, candidate)
		}
	}
	if len(matches) == 0 {
		return nil
	}
	return slices.MaxFunc(matches, func(left, right *Account) int {
		// Without a wildcard or a netmask, the result is -1 and converts to the maximum.
		return cmp.Or(cmp.Compare(uint(strings.IndexAny(left.Host, "%_")), uint(strings.IndexAny(right.Host, "%_"))),
			cmp.Compare(uint(parseNetwork(left.Host).Bits()), uint(parseNetwork(right.Host).Bits())), cmp.Compare(left.Host, right.Host))
	})
}

var hostWildcards = strings.NewReplacer("%", ".*", "_", ".")

func matchHost(pattern, host string) bool {
	if pattern == AnyHost {
		return true
	}
	if network := parseNetwork(pattern); network.IsValid() {
		address, err := netip.ParseAddr(host)
		return err == nil && network.Contains(address)
	}
	isMatch, _ := regexp.MatchString("(?i)^"+hostWildcards.Replace(regexp.QuoteMeta(pattern))+"$", host)
	return isMatch
}

// parseNetwork returns an invalid prefix unless pattern is ADDRESS/BITS or ADDRESS/NETMASK without host bits.
func parseNetwork(pattern string) netip.Prefix {
	address, suffix, _ := strings.Cut(pattern, "/")
	if bitCount, maskLength := net.IPMask(net.ParseIP(suffix).To4()).Size(); maskLength > 0 {
		pattern = address + "/" + strconv.Itoa(bitCount)
	}
	if network, err := netip.ParsePrefix(pattern); err == nil && network == network.Masked() {
		return network
	}
	return netip.Prefix{}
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

func (account *Account) verifyPassword(conn *wire.Conn, salt, response []byte) bool {
	switch {
	case account.AuthString == "":
		// A stored account with IDENTIFIED ... AS 'hash' has only an Identity, and must not count as passwordless.
		return account.Identity == "" && (len(response) == 0 || string(response) == "\x00")
	case account.Plugin == string(mysql.MysqlNativePassword):
		hash, err := mysql.DecodeMysqlNativePasswordHex(account.AuthString)
		return err == nil && len(response) == len(hash) && mysql.VerifyHashedMysqlNativePassword(response, salt, hash)
	case account.Plugin != string(mysql.CachingSha2Password) || conn.GetCipherSuite() == "" || len(response) <= 1:
		return false
	}
	password, readError := conn.ReadPassword()
	_, iterationCount, storedSalt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(account.AuthString))
	if readError != nil || err != nil || len(password) > maxPasswordBytes {
		return false
	}
	actual, err := mysql.SerializeCachingSha2PasswordAuthString(password, storedSalt, iterationCount)
	return err == nil && subtle.ConstantTimeCompare(actual, []byte(account.AuthString)) == 1
}

// maxPasswordBytes is MySQL's limit for caching_sha2_password, whose cost is quadratic in the length.
const maxPasswordBytes = 256
