// Command imports times `rangefill import` of generated orders on a new local cluster, and checks the result.
// It uses only the command line, so it also measures other releases.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

var (
	binaryPath   = flag.String("binary", "bin/rangefill", "the binary to measure")
	rowCount     = flag.Int("rows", 20_000_000, "the rows of the file")
	runCount     = flag.Int("runs", 1, "the imports on the one cluster")
	isSorted     = flag.Bool("sorted", false, "write the rows in primary key order")
	hasText      = flag.Bool("text", false, "add a DECIMAL, a quoted text and a unique email address")
	clusterFlags = flag.String("cluster-flags", "", "further flags of `cluster start`")
	preparation  = flag.String("prepare", "true", "an untimed shell command, with the path in $FILE")
	importScript = flag.String("import", `$IMPORT "$FILE"`, "the timed shell command")
)

func main() {
	flag.Parse()
	if err := measureImports(); err != nil {
		log.Fatal(err)
	}
}

// writeOrders returns the result of checksumQuery for the file.
func writeOrders(path string) (checksum int, err error) {
	ids := rand.Perm(*rowCount)
	for position := 0; *isSorted && position < len(ids); position++ {
		ids[position] = position
	}
	const partCount = 64
	var parts [partCount][]byte
	var checksums [partCount]int
	var group sync.WaitGroup
	for part := range parts {
		group.Go(func() {
			parts[part], checksums[part] = formatOrders(ids[part*len(ids)/partCount : (part+1)*len(ids)/partCount])
		})
	}
	group.Wait()
	file, err := os.Create(path)
	for part := 0; part < partCount && err == nil; part++ {
		_, err = file.Write(parts[part])
		checksum += checksums[part]
	}
	return checksum, errors.Join(err, file.Sync(), file.Close())
}

func formatOrders(ids []int) (text []byte, checksum int) {
	for _, id := range ids {
		customerID, status, amountCents := rand.IntN(1+rand.IntN(1e6)), rand.IntN(5), rand.IntN(1e6)
		if id < summedRowCount {
			checksum += id + customerID + status + amountCents
		}
		createdAt := time.UnixMicro(1.7e15 + rand.Int64N(1e14)).UTC().Format("2006-01-02 15:04:05.000000")
		if text = fmt.Appendf(text, "%d,%d,%s,%d,%d", id, customerID, createdAt, status, amountCents); *hasText {
			text = fmt.Appendf(text, `,%d.%02d,"Street %d, City %x",user%x.%d@example.com`, amountCents/100, amountCents%100, rand.IntN(999), customerID, rand.IntN(1e6), id)
		}
		text = append(text, '\n')
	}
	return text, checksum
}

// Summing all rows would take ten times as long as their import.
const summedRowCount = 200_000

var checksumQuery = fmt.Sprint("SELECT CONCAT('<', SUM(id) + SUM(customer_id) + SUM(status) + SUM(amount_cents), '>') FROM shop.orders WHERE id < ", summedRowCount)

func measureImports() (err error) {
	directory, err := os.MkdirTemp("", "imports")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	path, clusterFlag := filepath.Join(directory, "orders.csv"), "--dir="+filepath.Join(directory, "cluster")
	checksum, err := writeOrders(path)
	// runProgram does nothing after an error.
	runProgram := func(program string, arguments ...string) (output []byte) {
		if err != nil {
			return nil
		}
		command := exec.Command(program, arguments...)
		command.Env = append(os.Environ(), "FILE="+path, "IMPORT="+*binaryPath+" import --table shop.orders "+clusterFlag)
		if output, err = command.CombinedOutput(); err != nil {
			err = fmt.Errorf("%s: %w\n%s", command, err, output)
		}
		return output
	}
	defer func() { err = errors.Join(err, exec.Command(*binaryPath, "cluster", "stop", clusterFlag).Run()) }()
	runProgram(*binaryPath, append([]string{"cluster", "start", clusterFlag}, strings.Fields(*clusterFlags)...)...)
	textColumns := ""
	if *hasText {
		textColumns = "price DECIMAL(12,2), address VARCHAR(80), email VARCHAR(80) UNIQUE,"
	}
	for range *runCount {
		runProgram(*binaryPath, "sql", clusterFlag, "-e", `DROP DATABASE IF EXISTS shop; CREATE DATABASE shop;
			CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, customer_id BIGINT NOT NULL, created_at DATETIME(6) NOT NULL, status INT NOT NULL,
			amount_cents BIGINT NOT NULL, `+textColumns+` KEY by_customer (customer_id, created_at), KEY by_status (status, amount_cents))`)
		runProgram("sh", "-c", *preparation)
		startTime := time.Now()
		runProgram("sh", "-c", *importScript)
		seconds := time.Since(startTime).Seconds()
		runProgram(*binaryPath, "index", "verify", clusterFlag, "shop.orders", "by_customer")
		report := runProgram(*binaryPath, "index", "verify", clusterFlag, "--json", "shop.orders", "by_status")
		actual, expected := runProgram(*binaryPath, "sql", clusterFlag, "-e", checksumQuery), fmt.Sprintf("<%d>", checksum)
		if err != nil {
			return err
		}
		if !strings.Contains(string(actual), expected) || !strings.Contains(string(report), fmt.Sprintf(`"row_count": %d,`, *rowCount)) {
			return fmt.Errorf("checksum=%s (expected %s), verification=%s (expected %d rows)", actual, expected, report, *rowCount)
		}
		fmt.Printf("%d rows in %.3f s\n", *rowCount, seconds)
	}
	return nil
}
