package gateway_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/sqlclient"
)

// rawClient sends the commands that database/sql cannot, without TLS.
type rawClient struct {
	*fixture
	socket   net.Conn
	sequence byte
	greeting []byte
}

func (fixture *fixture) dialGateway() *rawClient {
	socket, err := new(net.Dialer).DialContext(fixture.Context(), "tcp", fixture.cluster.GetAddresses(node.RoleGateway)[0])
	require.NoError(fixture, err)
	fixture.Cleanup(func() { _ = socket.Close() })
	require.NoError(fixture, socket.SetDeadline(time.Now().Add(2*time.Minute)))
	return &rawClient{fixture: fixture, socket: socket}
}

func (client *rawClient) readPacket() []byte {
	var header [4]byte
	_, err := io.ReadFull(client.socket, header[:])
	require.NoError(client, err)
	packet := make([]byte, binary.LittleEndian.Uint32(header[:])&0xffffff)
	_, err = io.ReadFull(client.socket, packet)
	require.NoError(client, err)
	client.sequence = header[3] + 1
	return packet
}

func (client *rawClient) writePacket(payload string) {
	_, err := client.socket.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))|uint32(client.sequence)<<24), payload...))
	require.NoError(client, err)
}

func (client *rawClient) sendCommand(command byte, arguments string) {
	client.sequence = 0
	client.writePacket(string([]byte{command}) + arguments)
}

// runCommand returns the error number of a reply of one packet, or 0.
func (client *rawClient) runCommand(command byte, arguments string) int {
	client.sendCommand(command, arguments)
	return getPacketError(client.readPacket())
}

func getPacketError(packet []byte) int {
	if packet[0] != protocol.ErrPacket {
		return 0
	}
	return int(binary.LittleEndian.Uint16(packet[1:]))
}

func (client *rawClient) encodeCredentials(user, password string) string {
	_, fields, _ := strings.Cut(string(client.greeting), "\x00")
	return user + "\x00\x14" + string(protocol.ScrambleMysqlNativePassword([]byte(fields[4:12]+fields[31:43]), []byte(password)))
}

// logInAsRoot returns an error number, or 0.
func (client *rawClient) logInAsRoot() int {
	password, err := node.ReadRootPassword(client.cluster.CertsDirectory)
	require.NoError(client, err)
	client.greeting = client.readPacket()
	// The capabilities are PROTOCOL_41 and SECURE_CONNECTION.
	client.writePacket("\x00\x82" + strings.Repeat("\x00", 30) + client.encodeCredentials(node.RootUser, password))
	return getPacketError(client.readPacket())
}

func (fixture *fixture) openRawSession() *rawClient {
	client := fixture.dialGateway()
	require.Zero(fixture, client.logInAsRoot())
	require.Zero(fixture, client.runCommand(protocol.ComInitDB, fixture.database))
	return client
}

// readUntilEOF returns the packets before an EOF packet, and its status flags.
func (client *rawClient) readUntilEOF() (packets [][]byte, flags uint16) {
	for {
		packet := client.readPacket()
		require.Zero(client, getPacketError(packet), "%q", packet)
		if packet[0] == protocol.EOFPacket && len(packet) == 5 {
			return packets, binary.LittleEndian.Uint16(packet[3:])
		}
		packets = append(packets, packet)
	}
}

// prepareStatement returns the encoded statement id.
func (client *rawClient) prepareStatement(text string) string {
	client.sendCommand(protocol.ComPrepare, text)
	reply := client.readPacket()
	require.Zero(client, getPacketError(reply), "%q", reply)
	for _, definitionCount := range []byte{reply[7], reply[5]} {
		if definitionCount > 0 {
			client.readUntilEOF()
		}
	}
	return string(reply[1:5])
}

// The flags and the iteration count of COM_STMT_EXECUTE.
const withoutCursor, withCursor = "\x00\x01\x00\x00\x00", "\x01\x01\x00\x00\x00"

// testCursors interleaves two cursors, of which one is in a file, with writes to their table.
func testCursors(fixture *fixture) {
	const rowCount, fetchRowCount = 600, 100
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)",
		"INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 599) SELECT i, REPEAT('x', 4000) FROM n")
	client := fixture.openRawSession()
	statementIDs := []string{client.prepareStatement("SELECT id, body FROM t ORDER BY id"), client.prepareStatement("SELECT id FROM t ORDER BY id")}
	for _, statementID := range statementIDs {
		client.sendCommand(protocol.ComStmtExecute, statementID+withCursor)
		_, flags := client.readUntilEOF()
		require.NotZero(fixture, flags&protocol.ServerCursorExists)
	}
	for firstID := 0; firstID < rowCount; firstID += fetchRowCount {
		require.Zero(fixture, client.runCommand(protocol.ComQuery, fmt.Sprint("DELETE FROM t WHERE id < ", firstID+fetchRowCount)))
		for _, statementID := range statementIDs {
			client.sendCommand(protocol.ComStmtFetch, statementID+string([]byte{fetchRowCount, 0, 0, 0}))
			rows, flags := client.readUntilEOF()
			require.Len(fixture, rows, fetchRowCount)
			for index, row := range rows {
				require.EqualValues(fixture, firstID+index, binary.LittleEndian.Uint32(row[2:]))
			}
			require.Equal(fixture, firstID+fetchRowCount == rowCount, flags&protocol.ServerCursorLastRowSent != 0)
		}
		require.Equal(fixture, fmt.Sprint(rowCount-firstID-fetchRowCount), fixture.query("SELECT COUNT(*) FROM t"))
	}
	require.Equal(fixture, 1421, client.runCommand(protocol.ComStmtFetch, statementIDs[0]+"\x01\x00\x00\x00"))
}

func testWireCommands(fixture *fixture) {
	fixture.execute("CREATE TABLE t (v VARCHAR(9) PRIMARY KEY)", "CREATE USER changed IDENTIFIED BY 'changed'")
	client := fixture.openRawSession()
	insert := client.prepareStatement("INSERT INTO t VALUES (?)")
	execution := insert + withoutCursor + "\x00\x01\xfd\x00"

	// Long data lasts for one execution or until a reset, and its errors are deferred.
	client.sendCommand(protocol.ComStmtSendLongData, insert+"\x00\x00lo")
	client.sendCommand(protocol.ComStmtSendLongData, insert+"\x00\x00ng")
	require.Zero(fixture, client.runCommand(protocol.ComStmtExecute, execution))
	client.sendCommand(protocol.ComStmtSendLongData, insert+"\x07\x00x")
	require.Equal(fixture, 1210, client.runCommand(protocol.ComStmtExecute, execution+"\x01x"))
	client.sendCommand(protocol.ComStmtSendLongData, insert+"\x00\x00stale")
	require.Zero(fixture, client.runCommand(protocol.ComStmtReset, insert))
	for length := len(insert); length <= len(execution)+2; length++ {
		require.Equal(fixture, 1835, client.runCommand(protocol.ComStmtExecute, (execution + "\x05short")[:length]), "length=%d", length)
	}
	// A statement keeps the default database of its preparation.
	require.Zero(fixture, client.runCommand(protocol.ComInitDB, "rangefill"))
	require.Zero(fixture, client.runCommand(protocol.ComStmtExecute, execution+"\x05short"))
	require.Equal(fixture, 1146, client.runCommand(protocol.ComFieldList, "t\x00"))
	require.Zero(fixture, client.runCommand(protocol.ComInitDB, fixture.database))
	client.sendCommand(protocol.ComFieldList, "t\x00")
	columns, _ := client.readUntilEOF()
	require.Len(fixture, columns, 1)
	require.Equal(fixture, 1047, client.runCommand(0x7f, ""))

	const changeUser = 0x11
	for _, command := range []byte{protocol.ComResetConnection, changeUser} {
		prepared := client.prepareStatement("DELETE FROM t")
		require.Zero(fixture, client.runCommand(protocol.ComQuery, "BEGIN"))
		require.Zero(fixture, client.runCommand(protocol.ComQuery, "INSERT INTO t VALUES ('aborted')"))
		require.Zero(fixture, client.runCommand(command, client.encodeCredentials("changed", "changed")))
		require.Zero(fixture, client.runCommand(protocol.ComQuery, "COMMIT"))
		require.Equal(fixture, 1243, client.runCommand(protocol.ComStmtExecute, prepared+withoutCursor))
	}
	require.Equal(fixture, 1044, client.runCommand(protocol.ComInitDB, fixture.database))
	require.Equal(fixture, 1095, client.runCommand(protocol.ComQuery, "KILL "+fixture.query("SELECT CONNECTION_ID()")))
	require.Equal(fixture, 1045, client.runCommand(changeUser, client.encodeCredentials(node.RootUser, "wrong")))
	_, err := client.socket.Read(make([]byte, 1))
	require.ErrorIs(fixture, err, io.EOF)
	require.Equal(fixture, "long | short", fixture.query("SELECT v FROM t"))

	// An empty database name precedes the id of gbk_chinese_ci, or of MariaDB's gbk_chinese_nopad_ci.
	for _, suffix := range []string{"\x00\x1c\x00", "\x00\x1c\x04"} {
		client = fixture.openRawSession()
		require.Equal(fixture, 1235, client.runCommand(changeUser, client.encodeCredentials("changed", "changed")+suffix))
	}
}

// testBinaryValues compares the binary protocol with the text protocol.
func testBinaryValues(fixture *fixture) {
	fixture.execute(`CREATE TABLE t (a TINYINT PRIMARY KEY, b SMALLINT UNSIGNED, c MEDIUMINT, d BIGINT UNSIGNED, e FLOAT, f DOUBLE,
			g DATE, h DATETIME, i TIMESTAMP(3), j TIME(6), k YEAR, l DECIMAL(5,2), m JSON)`,
		`INSERT INTO t VALUES (-128, 65535, -8388608, 18446744073709551615, 0.5, -2.25, '2020-01-02', '2020-01-02 03:04:05',
			'2020-01-02 03:04:05.006', '-100:02:03.000004', 2155, -1.5, '[1]')`, "INSERT INTO t (a) VALUES (1)")
	require.Equal(fixture, fixture.query("SELECT * FROM t"), fixture.query("SELECT * FROM t WHERE a < ?", 9))
	fixture.execute("UPDATE t SET e = 1234567 WHERE a = 1")
	require.Equal(fixture, "1.234567e+06,1.234567e+06", fixture.query("SELECT MAX(e), COALESCE(MAX(e)) FROM t WHERE a = ?", 1))
	// With its length, the value fills one frame exactly, which an empty frame must follow.
	require.Len(fixture, fixture.query("SELECT REPEAT('x', 16777211)"), 16777211)
}

func testPreparedDescriptions(fixture *fixture) {
	client := fixture.openRawSession()
	for _, columnName := range []string{"old_name", "new_name"} {
		fixture.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t ("+columnName+" INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
		for range 2 {
			client.sendCommand(protocol.ComPrepare, "SELECT * FROM t")
			require.Zero(fixture, getPacketError(client.readPacket()))
			columns, _ := client.readUntilEOF()
			require.Contains(fixture, string(columns[0]), columnName)
		}
	}
	const decimalParameter = "\x00\x01\xf6\x00"
	require.Equal(fixture, 1210, client.runCommand(protocol.ComStmtExecute, client.prepareStatement("INSERT INTO t VALUES (?)")+withoutCursor+decimalParameter+"\x03NaN"))
}

func testOversizedInput(fixture *fixture) {
	anonymous := fixture.dialGateway()
	anonymous.readPacket()
	_, err := anonymous.socket.Write([]byte{0xff, 0xff, 0xff, 1})
	require.NoError(fixture, err)
	require.Equal(fixture, 1043, getPacketError(anonymous.readPacket()))

	silent := fixture.dialGateway()
	client, frame := fixture.openRawSession(), strings.Repeat("\x03", 0xffffff)
	for client.sequence = 0; client.sequence < 4; client.sequence++ {
		client.writePacket(frame)
	}
	client.writePacket("12345")
	require.Equal(fixture, 1153, getPacketError(client.readPacket()))

	_, err = io.ReadAll(silent.socket)
	require.NoError(fixture, err, "expected the gateway to close a connection that does not log in")
}

func testAccountLogins(fixture *fixture) {
	fixture.execute("CREATE USER hashed IDENTIFIED WITH caching_sha2_password BY 'secret', passwordless", "CREATE ROLE locked_role",
		"CREATE USER encrypted_only IDENTIFIED BY 'secret' REQUIRE SSL", "CREATE USER remote_only@'192.0.2.%' IDENTIFIED BY 'secret'",
		"CREATE USER two_hosts IDENTIFIED BY 'general', two_hosts@'127.%' IDENTIFIED BY 'specific'")
	for _, login := range []struct {
		user, password string
		usesTLS        bool
		expectedError  int
	}{
		{"hashed", "wrong", false, 1045}, {"hashed", "secret", false, 0}, {"hashed", "secret", true, 0}, {"hashed", "wrong", true, 1045}, {"hashed", "", true, 1045},
		{"passwordless", "", true, 0}, {"passwordless", "wrong", true, 1045}, {"locked_role", "", true, 1045},
		{"encrypted_only", "secret", true, 0}, {"encrypted_only", "secret", false, 1045}, {"remote_only", "secret", true, 1045},
		{"two_hosts", "specific", true, 0}, {"two_hosts", "general", true, 1045},
	} {
		err := fixture.openPool(0, func(config *mysql.Config) {
			if config.User, config.Passwd, config.DBName = login.user, login.password, ""; !login.usesTLS {
				config.TLS, config.TLSConfig = nil, "false"
			}
		}).PingContext(fixture.Context())
		require.Equal(fixture, login.expectedError == 0, err == nil, "%+v: %v", login, err)
		require.EqualValues(fixture, login.expectedError, sqlclient.GetErrorNumber(err), "%+v: %v", login, err)
	}
}
