package chaos

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/test/history"
)

// Commands and packet headers of the MySQL protocol.
const (
	prepareCommand = 0x16
	executeCommand = 0x17
	closeCommand   = 0x19
	fetchCommand   = 0x1c
	endHeader      = 0xfe
	errorHeader    = 0xff
)

// replayConnection adds server-side cursors, which the driver lacks, by using its socket between statements.
type replayConnection struct {
	*history.Session
	socket net.Conn
}

func openReplayConnection(ctx context.Context, config *mysql.Config) (connection *replayConnection, err error) {
	connection, config = &replayConnection{}, config.Clone()
	config.DBName = "support"
	config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		connection.socket, err = new(net.Dialer).DialContext(ctx, network, address)
		return connection.socket, err
	}
	connection.Session, err = history.OpenConfiguredSession(ctx, config)
	return connection, err
}

// getResponse returns the rows, the count of affected rows or the duplicate-key error of statement as text.
func (connection *replayConnection) getResponse(ctx context.Context, statement replayStatement) (string, error) {
	if !strings.HasPrefix(statement.text, "SELECT") {
		affectedRowCount, err := connection.Execute(ctx, statement.text, statement.arguments...)
		if history.GetErrorNumber(err) == history.DuplicateKeyErrorNumber && statement.text != "COMMIT" {
			return "duplicate key", nil
		}
		return fmt.Sprintf("affected_rows=%d", affectedRowCount), err
	}
	rows, err := connection.Query(ctx, statement.text, statement.arguments...)
	var lines []string
	for _, row := range rows {
		for index, value := range row {
			if len(value) > 100 {
				row[index] = fmt.Sprintf("length=%d,crc=%x", len(value), crc32.ChecksumIEEE([]byte(value)))
			}
		}
		lines = append(lines, strings.Join(row, "|"))
	}
	return strings.Join(lines, "\n"), err
}

// readCursor returns the rows of a query without parameters whose only column is a string of at most
// 100 bytes. It calls afterFirstFetch while the cursor is open.
func (connection *replayConnection) readCursor(ctx context.Context, query string, afterFirstFetch func() error) (string, error) {
	const rowsPerFetch, readOnlyCursorFlag, rowHeaderBytes = 17, 1, 3
	defer context.AfterFunc(ctx, func() { _ = connection.socket.SetDeadline(time.Now()) })()
	// The response has one more packet per column.
	packets, err := connection.sendCommand(append([]byte{prepareCommand}, query...), 2)
	if err != nil {
		return "", err
	}
	statementID := packets[0][1:5]
	makeCommand := func(command byte, arguments ...byte) []byte {
		return append(append([]byte{command}, statementID...), arguments...)
	}
	_, err = connection.sendCommand(makeCommand(executeCommand, readOnlyCursorFlag, 1, 0, 0, 0), -1)
	var lines []string
	for fetchCount := 0; err == nil && len(lines) == fetchCount*rowsPerFetch; fetchCount++ {
		if packets, err = connection.sendCommand(makeCommand(fetchCommand, rowsPerFetch, 0, 0, 0), -1); err != nil {
			break
		}
		for _, packet := range packets[:len(packets)-1] {
			lines = append(lines, string(packet[rowHeaderBytes:]))
		}
		if fetchCount == 0 {
			err = afterFirstFetch()
		}
		if isLastRowSent := packets[len(packets)-1][3]&0x80 != 0; isLastRowSent {
			break
		}
	}
	if err == nil {
		_, err = connection.sendCommand(makeCommand(closeCommand), 0)
	}
	return strings.Join(lines, "\n"), err
}

// sendCommand reads packetCount packets, or up to the end packet if packetCount is negative.
func (connection *replayConnection) sendCommand(payload []byte, packetCount int) (packets [][]byte, err error) {
	if _, err := connection.socket.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...)); err != nil {
		return nil, err
	}
	for header := make([]byte, 4); len(packets) != packetCount; {
		if _, err := io.ReadFull(connection.socket, header); err != nil {
			return nil, err
		}
		packet := make([]byte, binary.LittleEndian.Uint32(header)&0xffffff)
		if _, err := io.ReadFull(connection.socket, packet); err != nil {
			return nil, err
		}
		if packet[0] == errorHeader {
			return nil, &mysql.MySQLError{Number: binary.LittleEndian.Uint16(packet[1:]), SQLState: [5]byte(packet[4:9]), Message: string(packet[9:])}
		}
		if packets = append(packets, packet); packet[0] == endHeader {
			break
		}
	}
	return packets, nil
}
