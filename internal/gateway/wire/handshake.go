package wire

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"

	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/sqlengine/sqlerror"
)

const (
	protocolVersion = 10
	// defaultCollationID is utf8mb4_general_ci, which older clients also know.
	defaultCollationID = 45
	// greetingPlugin suits the oldest clients. A client that lacks it starts with its own. See journal/authentication.md.
	greetingPlugin = string(mysql.MysqlNativePassword)
	// maxHandshakeBytes leaves room for the 64 KiB of connection attributes that MySQL allows.
	maxHandshakeBytes = 68 << 10

	serverCapabilities = mysql.CapabilityClientLongPassword | mysql.CapabilityClientFoundRows | mysql.CapabilityClientLongFlag |
		mysql.CapabilityClientConnectWithDB | mysql.CapabilityClientProtocol41 | mysql.CapabilityClientSSL | mysql.CapabilityClientTransactions |
		mysql.CapabilityClientSecureConnection | mysql.CapabilityClientMultiStatements | mysql.CapabilityClientMultiResults |
		mysql.CapabilityClientPluginAuth | mysql.CapabilityClientConnAttr | mysql.CapabilityClientPluginAuthLenencClientData |
		mysql.CapabilityClientDeprecateEOF
)

// ambiguousCollationIDs are those of big5, sjis, gbk, cp932 and gb18030, in which a character can end
// with the byte of a backslash. A client does not escape that byte, so a value could end its literal.
var ambiguousCollationIDs = []uint64{1, 84, 13, 88, 28, 87, 95, 96, 248, 249, 250}

func checkCollation(collationID uint64) error {
	// MariaDB adds noPadOffset to the id of a collation for its NO PAD variant.
	const noPadOffset = 1024
	if slices.Contains(ambiguousCollationIDs, collationID&^noPadOffset) {
		return sqlerror.NewNotSupported("a connection with collation_id=%d; use the character set utf8mb4", collationID)
	}
	return nil
}

// Login is a handshake response or a COM_CHANGE_USER.
type Login struct {
	User, Database string
	// CollationID is 0 if the client names none.
	CollationID uint64
	// Plugin is an authentication method that the client supports.
	Plugin   string
	response []byte
	// needsSalt is set if response is no scramble of the connection's salt.
	needsSalt bool
}

// ReadLogin sends the greeting, starts TLS if the client requests it, and reads the client's response.
func (conn *Conn) ReadLogin(ctx context.Context, serverVersion string, connectionID uint32, tlsConfig *tls.Config) (login Login, err error) {
	if conn.salt, err = mysql.NewSalt(); err != nil {
		return login, err
	}
	conn.writeGreeting(serverVersion, connectionID)
	decoder := conn.exchangePackets()
	capabilities := uint32(decoder.ReadInteger(4))
	if capabilities&mysql.CapabilityClientSSL != 0 {
		// The reader may already hold the ClientHello.
		encrypted := tls.Server(bufferedSocket{conn.stream, conn.reader}, tlsConfig)
		conn.stream, conn.reader = encrypted, bufio.NewReader(encrypted)
		if err := encrypted.HandshakeContext(ctx); err != nil {
			return login, err
		}
		decoder = conn.exchangePackets()
		capabilities = uint32(decoder.ReadInteger(4))
	}
	conn.Capabilities = capabilities & serverCapabilities
	decoder.ReadBytes(4) // The client's packet limit.
	login.CollationID = decoder.ReadInteger(1)
	decoder.ReadBytes(23) // A filler.
	login.User = decoder.ReadNullTerminated()
	if conn.HasCapability(mysql.CapabilityClientPluginAuthLenencClientData) {
		login.response = slices.Clone(decoder.readLengthPrefixed())
	} else {
		login.response = slices.Clone(decoder.ReadBytes(decoder.ReadInteger(1)))
	}
	if conn.HasCapability(mysql.CapabilityClientConnectWithDB) {
		login.Database = decoder.ReadNullTerminated()
	}
	login.Plugin = conn.readPluginName(decoder)
	// libmysqlclient ignores the salt of a greeting that names another plugin than its own.
	login.needsSalt = login.Plugin != greetingPlugin && len(login.response) == 0
	if decoder.Err != nil || !conn.HasCapability(mysql.CapabilityClientProtocol41|mysql.CapabilityClientSecureConnection) {
		return login, errBadHandshake
	}
	return login, checkCollation(login.CollationID)
}

var errBadHandshake = sqlerror.BadHandshake.New("Bad handshake: expected protocol 4.1 and packets of at most %d bytes", maxHandshakeBytes)

// DecodeChangeUser decodes the arguments of COM_CHANGE_USER.
func (conn *Conn) DecodeChangeUser(decoder *Decoder) (login Login, err error) {
	login.User = decoder.ReadNullTerminated()
	login.response = slices.Clone(decoder.ReadBytes(decoder.ReadInteger(1)))
	login.Database = decoder.ReadNullTerminated()
	if len(decoder.Remainder) >= 2 {
		login.CollationID = decoder.ReadInteger(2)
	}
	// Drivers disagree on which earlier salt applies, so those that can take a new one get it.
	login.Plugin, login.needsSalt = conn.plugin, conn.HasCapability(mysql.CapabilityClientPluginAuth)
	return login, cmp.Or(decoder.Err, checkCollation(login.CollationID))
}

func (conn *Conn) readPluginName(decoder *Decoder) string {
	if conn.HasCapability(mysql.CapabilityClientPluginAuth) {
		return decoder.ReadNullTerminated()
	}
	return string(mysql.MysqlNativePassword)
}

func (conn *Conn) writeGreeting(serverVersion string, connectionID uint32) {
	payload := append([]byte{protocolVersion}, serverVersion+"\x00"...)
	payload = append(appendInteger(payload, uint64(connectionID), 4), conn.salt[:8]...)
	payload = append(appendInteger(append(payload, 0), serverCapabilities, 2), defaultCollationID)
	payload = appendInteger(appendInteger(payload, mysql.ServerStatusAutocommit, 2), serverCapabilities>>16, 2)
	payload = append(append(payload, byte(len(conn.salt)+1)), make([]byte, 10)...)
	conn.WritePacket(append(append(payload, conn.salt[8:]...), "\x00"+greetingPlugin+"\x00"...))
}

// exchangePackets sends the buffered output and reads one packet of an unauthenticated client.
func (conn *Conn) exchangePackets() *Decoder {
	conn.input = conn.input[:0]
	if conn.Flush() == nil {
		if frameBytes, err := conn.readHeader(); err == nil && frameBytes <= maxHandshakeBytes && conn.readFrame(frameBytes) == nil {
			return &Decoder{Remainder: conn.input}
		}
	}
	return &Decoder{Err: errBadHandshake}
}

// GetCipherSuite returns "" for a connection without TLS.
func (conn *Conn) GetCipherSuite() string {
	if encrypted, isEncrypted := conn.stream.(*tls.Conn); isEncrypted {
		return tls.CipherSuiteName(encrypted.ConnectionState().CipherSuite)
	}
	return ""
}

// HasCapability reports whether both sides support all of flags.
func (conn *Conn) HasCapability(flags uint32) bool { return conn.Capabilities&flags == flags }

type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
}

func (socket bufferedSocket) Read(buffer []byte) (int, error) { return socket.reader.Read(buffer) }
