package gateway_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
)

// readPastTime returns a UTC time that follows every earlier commit, and precedes every later one. It skips the times in a stall of the meta leader.
func (fixture *fixture) readPastTime(tableName string) string {
	for {
		time.Sleep(10 * time.Millisecond)
		pastTime := fixture.query("SELECT UTC_TIMESTAMP(6)")
		_, err := queryText(fixture.Context(), fixture.getSession("a"), "SELECT 1 FROM "+tableName+" AS OF TIMESTAMP ?", pastTime)
		if err == nil {
			return pastTime
		}
		require.Regexp(fixture, "interruption of the meta leader|in the future", err.Error())
	}
}

func testPastSubqueriesAreDistinct(fixture *fixture) {
	fixture.execute("CREATE TABLE products (id INT PRIMARY KEY)", "CREATE TABLE prices (id INT PRIMARY KEY, price INT)",
		"INSERT INTO products VALUES (1), (2), (3)", "INSERT INTO prices VALUES (1, 30), (2, 20), (3, 20)")
	earlier := fixture.readPastTime("prices")
	fixture.execute("UPDATE prices SET price = id")
	later := fixture.readPastTime("prices")
	fixture.execute("SET @earlier = '" + earlier + "', @later = '" + later + "'")
	makePrice := func(pastTime string) string {
		return "(SELECT price FROM prices AS OF " + pastTime + " AS p WHERE p.id = products.id)"
	}
	for _, times := range [][2]string{{"TIMESTAMP '" + earlier + "'", "TIMESTAMP '" + later + "'"}, {"@earlier", "@later"}} {
		for query, expected := range map[string]string{
			"SELECT id, %[2]s, %[1]s FROM products ORDER BY %[1]s DESC LIMIT 1":                    "1,1,30",
			"SELECT %[1]s, COUNT(*) FROM products GROUP BY %[1]s, %[2]s ORDER BY 1":                "20,1 | 20,1 | 30,1",
			"SELECT id, SUM(%[2]s) FROM products GROUP BY id ORDER BY SUM(%[1]s) DESC, id LIMIT 1": "1,1",
		} {
			require.Equal(fixture, expected, fixture.query(fmt.Sprintf(query, makePrice(times[0]), makePrice(times[1]))), query)
		}
	}
	price := makePrice("TIMESTAMP ?")
	ordered := "SELECT id, " + price + " FROM products ORDER BY " + price + " DESC LIMIT 1"
	require.Equal(fixture, "1,1", fixture.query(ordered, later, earlier))
	require.Equal(fixture, "3,3", fixture.query(ordered, later, later))
	require.Equal(fixture, "20,2 | 30,1", fixture.query("SELECT "+price+", COUNT(*) FROM products GROUP BY "+price+" ORDER BY 1", earlier, earlier))

	// The parser's own printer also omits the direction after RAND.
	const sample = "id = (SELECT id FROM prices ORDER BY RAND(id) %s LIMIT 1)"
	require.Equal(fixture, "3,0", fixture.query("SELECT id, "+fmt.Sprintf(sample, "ASC")+" FROM products ORDER BY "+fmt.Sprintf(sample, "DESC")+" DESC LIMIT 1"))
}

func testPastTimeWithZone(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)")
	instant, err := time.Parse(time.DateTime, fixture.readPastTime("t"))
	require.NoError(fixture, err)
	fixture.execute("DELETE FROM t WHERE id > 1", "SET time_zone = '-05:00'")
	formatTime := func(offsetMinutes int, layout string) string {
		return instant.In(time.FixedZone("", 60*offsetMinutes)).Format("2006-01-02" + layout)
	}
	const query = "SELECT COUNT(*) FROM t AS OF TIMESTAMP ?"
	for _, text := range []string{
		formatTime(-300, " 15:04:05.000"), formatTime(0, "T15:04:05.000Z07:00"), formatTime(0, " 15:04:05.000 UTC"), instant.String(),
		formatTime(120, " 15:04:05.000 -0700"), formatTime(-210, "T15:04:05.000-07:00"), formatTime(-30, " 15:04:05.000 -07:00"), formatTime(540, " 15:04:05.000-07"),
	} {
		require.Equal(fixture, "3", fixture.query(query, text), text)
		require.Equal(fixture, "3", fixture.query("SELECT COUNT(*) FROM t AS OF '"+text+"'"), text)
	}
	for _, suffix := range []string{" CET", " PM", " Europe/Berlin", " +2500"} {
		_, err := queryText(fixture.Context(), fixture.getSession("a"), query, formatTime(-300, " 15:04:05.000")+suffix)
		require.ErrorContains(fixture, err, "Error 1210", suffix)
	}
}
