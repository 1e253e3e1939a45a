package gateway_test

import (
	"crypto/tls"
	"fmt"
	"strings"

	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc"
)

func init() { protocolTests["plugin_negotiation"] = testPluginNegotiation }

const nativePlugin, sha2Plugin = "mysql_native_password", "caching_sha2_password"

type loginAttempt struct {
	user, password, plugin string
	usesTLS                bool
	// omitsScramble sends an empty first response, as libmysqlclient does if the greeting names another plugin.
	omitsScramble bool
}

func computeScramble(plugin, salt, password string) string {
	if plugin == sha2Plugin {
		return string(protocol.ScrambleCachingSha2Password([]byte(salt), []byte(password)))
	}
	return string(protocol.ScrambleMysqlNativePassword([]byte(salt), []byte(password)))
}

// traceLogin returns the names of the gateway's packets after its greeting. It never uses RSA.
func (fixture *fixture) traceLogin(attempt loginAttempt) (trace string) {
	client := fixture.dialGateway()
	_, fields, _ := strings.Cut(string(client.readPacket()), "\x00")
	// The capabilities are PROTOCOL_41, SECURE_CONNECTION and PLUGIN_AUTH, and then also SSL.
	header := "\x00\x82\x08" + strings.Repeat("\x00", 29)
	if attempt.usesTLS {
		header = "\x00\x8a" + header[2:]
		client.writePacket(header)
		client.sequence++
		credentials, err := rpc.LoadCredentials(fixture.cluster.CertsDirectory)
		require.NoError(fixture, err)
		client.socket = tls.Client(client.socket, credentials.MakeTLSConfig())
	}
	scramble := computeScramble(attempt.plugin, fields[4:12]+fields[31:43], attempt.password)
	if attempt.omitsScramble {
		scramble = ""
	}
	client.writePacket(fmt.Sprintf("%s%s\x00%c%s%s\x00", header, attempt.user, len(scramble), scramble, attempt.plugin))
	for {
		switch packet := string(client.readPacket()); {
		case packet[0] == protocol.OKPacket:
			return trace + "ok"
		case packet[0] == protocol.EOFPacket:
			plugin, salt, _ := strings.Cut(packet[1:len(packet)-1], "\x00")
			client.writePacket(computeScramble(plugin, salt, attempt.password))
			trace += plugin + " "
		case packet == "\x01\x03":
			trace += "fast "
		case packet == "\x01\x04":
			client.writePacket(attempt.password + "\x00")
			trace += "full "
		default:
			return fmt.Sprint(trace, getPacketError([]byte(packet)))
		}
	}
}

func testPluginNegotiation(fixture *fixture) {
	rootPassword, err := node.ReadRootPassword(fixture.cluster.CertsDirectory)
	require.NoError(fixture, err)
	fixture.execute("CREATE USER login_dual IDENTIFIED BY 'old', login_empty, " +
		"login_native IDENTIFIED WITH mysql_native_password BY 'old', login_salted IDENTIFIED WITH caching_sha2_password BY 'old'")
	require.Equal(fixture, sha2Plugin, fixture.query("SELECT DISTINCT plugin FROM mysql.user WHERE User IN ('root', 'login_dual', 'login_empty')"))
	requireTrace := func(expected string, attempt loginAttempt) {
		fixture.Helper()
		require.Equal(fixture, expected, fixture.traceLogin(attempt), "%+v", attempt)
	}
	for user, password := range map[string]string{node.RootUser: rootPassword, "login_dual": "old"} {
		requireTrace("ok", loginAttempt{user: user, password: password, plugin: nativePlugin})
		requireTrace("fast ok", loginAttempt{user: user, password: password, plugin: sha2Plugin})
		requireTrace(sha2Plugin+" fast ok", loginAttempt{user: user, password: password, plugin: sha2Plugin, omitsScramble: true})
		requireTrace(nativePlugin+" ok", loginAttempt{user: user, password: password, plugin: "sha256_password"})
	}
	requireTrace(sha2Plugin+" ok", loginAttempt{user: "login_empty", plugin: sha2Plugin})
	requireTrace("1045", loginAttempt{user: "login_empty", password: "wrong", plugin: sha2Plugin})
	requireTrace(nativePlugin+" ok", loginAttempt{user: "login_native", password: "old", plugin: sha2Plugin})
	// Without TLS, the right password is refused unless it is encrypted.
	requireTrace(sha2Plugin+" full 1045", loginAttempt{user: "login_salted", password: "old", plugin: nativePlugin})

	for _, expected := range []string{"full ok", "fast ok"} {
		for _, user := range []string{"login_dual", "login_native", "login_salted", "login_unknown"} {
			requireTrace("full 1045", loginAttempt{user: user, password: "wrong", plugin: sha2Plugin, usesTLS: true})
			requireTrace(sha2Plugin+" 1045", loginAttempt{user: user, plugin: sha2Plugin, usesTLS: true})
		}
		for _, user := range []string{"login_native", "login_salted"} {
			requireTrace(expected, loginAttempt{user: user, password: "old", plugin: sha2Plugin, usesTLS: true})
		}
		// The cache survives a change that keeps the passwords.
		fixture.execute("GRANT SELECT ON unused.* TO login_native, login_salted")
	}

	for user, expected := range map[string]string{"login_dual": "fast ok", "login_native": "fast ok", "login_salted": "full ok"} {
		fixture.execute("ALTER USER " + user + " IDENTIFIED BY 'new'")
		requireTrace("full 1045", loginAttempt{user: user, password: "old", plugin: sha2Plugin, usesTLS: true})
		requireTrace(expected, loginAttempt{user: user, password: "new", plugin: sha2Plugin, usesTLS: true})
	}
}
