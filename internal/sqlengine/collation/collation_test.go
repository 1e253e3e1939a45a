package collation

import (
	"bytes"
	"cmp"
	"database/sql"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"

	engine "github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/mysqltest"
)

var isUpdating = flag.Bool("update", false, "write the weight tables; a changed weight needs a new key encoding")

var acceptedCollations = strings.Fields(`utf8mb4_0900_ai_ci utf8mb4_0900_bin utf8mb4_bin utf8mb4_general_ci utf8mb4_unicode_ci
	utf8mb4_unicode_520_ci utf8mb3_bin utf8mb3_general_ci utf8mb3_unicode_ci latin1_bin latin1_swedish_ci latin1_general_ci
	latin1_general_cs ascii_bin ascii_general_ci`)

// referenceCharacter is a character and its WEIGHT_STRING.
type referenceCharacter struct {
	character    rune
	weightString string
}

// reference is one collation of a MySQL server.
type reference struct {
	database *sql.DB
	id       engine.CollationID
	// characters are all those of the character set, in ascending order.
	characters []referenceCharacter
	// classes are the sets of two or more characters with one weight string.
	classes [][]rune
}

func (mysql *reference) formatOperand(expression string) string {
	return fmt.Sprintf("CONVERT(%s USING %s) COLLATE %s", expression, mysql.id.CharacterSet().Name(), mysql.id.Name())
}

func readReference(t *testing.T, database *sql.DB, collationName string) *reference {
	id, err := engine.ParseCollation("", collationName, false)
	require.NoError(t, err)
	mysql := &reference{database: database, id: id}
	rows, err := database.QueryContext(t.Context(), fmt.Sprintf(`SELECT code, WEIGHT_STRING(%s) FROM unicode.characters
		WHERE code < %d AND BINARY CONVERT(%[1]s USING utf8mb4) = BINARY value ORDER BY code`,
		mysql.formatOperand("value"), map[bool]int{true: unicode.MaxRune + 1, false: 1 << 16}[id.CharacterSet().MaxLength() == 4]))
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		var next referenceCharacter
		require.NoError(t, rows.Scan(&next.character, &next.weightString))
		mysql.characters = append(mysql.characters, next)
	}
	require.NoError(t, rows.Err())
	require.GreaterOrEqual(t, len(mysql.characters), 128)
	sorted := mysql.sortCharacters()
	for start, end := 0, 0; start < len(sorted); start = end {
		var class []rune
		for ; end < len(sorted) && sorted[end].weightString == sorted[start].weightString; end++ {
			class = append(class, sorted[end].character)
		}
		if len(class) > 1 {
			mysql.classes = append(mysql.classes, class)
		}
	}
	return mysql
}

func (mysql *reference) sortCharacters() []referenceCharacter {
	return slices.SortedFunc(slices.Values(mysql.characters), func(left, right referenceCharacter) int {
		return cmp.Or(strings.Compare(left.weightString, right.weightString), cmp.Compare(left.character, right.character))
	})
}

// evaluatePairs returns the value of format, an expression with two operands, for each pair.
func (mysql *reference) evaluatePairs(t *testing.T, format string, pairs [][2]string) (results []int) {
	document, err := json.Marshal(pairs)
	require.NoError(t, err)
	rows, err := mysql.database.QueryContext(t.Context(), "SELECT "+fmt.Sprintf(format, mysql.formatOperand("a"), mysql.formatOperand("b"))+
		" FROM JSON_TABLE(?, '$[*]' COLUMNS (a VARCHAR(99) CHARSET utf8mb4 PATH '$[0]', b VARCHAR(99) CHARSET utf8mb4 PATH '$[1]')) pairs", string(document))
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		results = append(results, 0)
		require.NoError(t, rows.Scan(&results[len(results)-1]))
	}
	require.NoError(t, rows.Err())
	require.Len(t, results, len(pairs))
	return results
}

// matchEqualCharacters evaluates LIKE for each character and up to 8 others of its class. It reads 2,000 characters of a larger class.
func (mysql *reference) matchEqualCharacters(t *testing.T) (pairs [][2]string, results []int) {
	for _, class := range mysql.classes {
		for index, character := range class[:min(len(class), 2000)] {
			for distance := 1; distance < min(len(class), 9); distance++ {
				pairs = append(pairs, [2]string{string(character), `\` + string(class[(index+distance)%len(class)])})
			}
		}
	}
	return pairs, mysql.evaluatePairs(t, "%s LIKE %s", pairs)
}

// splitWeights returns the 16-bit weights of the Unicode Collation Algorithm in the high half. The two weights of
// an implicit pair, whose first is 0xFBxx, become one.
func splitWeights(weightString string) (weights []uint32) {
	for data := []byte(weightString); len(data) > 0; {
		if data[0] == 0xfb {
			weights, data = append(weights, binary.BigEndian.Uint32(data)), data[4:]
		} else {
			weights, data = append(weights, uint32(binary.BigEndian.Uint16(data))<<16), data[2:]
		}
	}
	return weights
}

func (mysql *reference) generateTable(t *testing.T) (data []byte) {
	var distinctWeights []uint32
	for _, current := range mysql.characters {
		distinctWeights = append(distinctWeights, splitWeights(current.weightString)...)
	}
	slices.Sort(distinctWeights)
	distinctWeights = slices.Compact(distinctWeights)
	flags := make([]uint32, unicode.MaxRune+1)
	for _, character := range slices.Concat(mysql.classes...) {
		flags[character] = flagMatchesOnlyItself
	}
	pairs, results := mysql.matchEqualCharacters(t)
	for index, pair := range pairs {
		if results[index] == 1 {
			flags[[]rune(pair[0])[0]] = 0
		}
	}
	var runs []weightRun
	for _, current := range mysql.characters {
		next := weightRun{firstCharacter: current.character, flags: flags[current.character]}
		for _, weight := range splitWeights(current.weightString) {
			rank, _ := slices.BinarySearch(distinctWeights, weight)
			next.weights = append(next.weights, uint32(rank+1))
		}
		if len(runs) == 0 || !extendRun(&runs[len(runs)-1], next) {
			runs = append(runs, next)
		}
	}
	runs = append(runs, weightRun{firstCharacter: unicode.MaxRune + 1})
	for index, run := range runs[:len(runs)-1] {
		for _, value := range append([]uint32{uint32(runs[index+1].firstCharacter - run.firstCharacter), run.flags, uint32(len(run.weights))}, run.weights...) {
			data = binary.AppendUvarint(data, uint64(value))
		}
	}
	return data
}

// extendRun reports whether run can also hold the one character of next, and sets flagAscending if that is needed.
func extendRun(run *weightRun, next weightRun) bool {
	extended := *run
	if next.firstCharacter == run.firstCharacter+1 && !slices.Equal(run.weights, next.weights) {
		extended.flags |= flagAscending
	}
	leading, last := extended.getWeights(next.firstCharacter)
	expectedLeading, expectedLast := next.getWeights(next.firstCharacter)
	if last != expectedLast || !slices.Equal(leading, expectedLeading) || run.flags&^flagAscending != next.flags {
		return false
	}
	*run = extended
	return true
}

// checkCharacterOrder compares each character with its successor in MySQL's order.
func (mysql *reference) checkCharacterOrder(t *testing.T) {
	collation, sorted := GetCollation(ID(mysql.id)), mysql.sortCharacters()
	var left, right []uint32
	for index, current := range sorted[1:] {
		previous := sorted[index]
		left, right = collation.AppendWeights(left[:0], string(previous.character)), collation.AppendWeights(right[:0], string(current.character))
		if order, expected := slices.Compare(left, right), strings.Compare(previous.weightString, current.weightString); order != expected {
			t.Fatalf("%U and %U: order=%d, expected %d", previous.character, current.character, order, expected)
		}
	}
}

// checkCaseMappings leaves out the mappings to a longer character, at which MySQL truncates its result.
func (mysql *reference) checkCaseMappings(t *testing.T) {
	for targetCase, function := range map[int]string{unicode.LowerCase: "LOWER", unicode.UpperCase: "UPPER"} {
		var pairs [][2]string
		for _, current := range mysql.characters {
			pair := [2]string{string(current.character), string(MapCase(ID(mysql.id), targetCase, current.character))}
			if len(pair[1]) <= len(pair[0]) && (current.character < 0x3000 || unicode.To(targetCase, current.character) != current.character) {
				pairs = append(pairs, pair)
			}
		}
		for index, order := range mysql.evaluatePairs(t, "STRCMP(HEX("+function+"(%s)), HEX(%s))", pairs) {
			require.Zero(t, order, "%s of %+q", function, pairs[index])
		}
	}
}

// makeRandomPairs returns texts that mostly differ in a few characters, or in the spelling of equal weights.
func (mysql *reference) makeRandomPairs(random *rand.Rand, pairCount int) (pairs [][2]string) {
	collation, charactersByWeight, expanding := GetCollation(ID(mysql.id)), map[uint32]rune{}, []rune{' '}
	for _, current := range mysql.characters[:min(len(mysql.characters), 1<<17)] {
		if weights := collation.AppendWeights(nil, string(current.character)); len(weights) == 1 {
			charactersByWeight[weights[0]] = current.character
		} else {
			expanding = append(expanding, current.character)
		}
	}
	drawCharacter := func() rune {
		return []rune{
			rune("  \t\x00\x01aAks"[random.IntN(9)]), expanding[random.IntN(len(expanding))], expanding[random.IntN(min(len(expanding), 1500))],
			mysql.characters[random.IntN(min(len(mysql.characters), 128<<random.IntN(15)))].character,
		}[random.IntN(4)]
	}
	for range pairCount {
		var left, right []rune
		for range random.IntN(6) {
			character := drawCharacter()
			switch left = append(left, character); random.IntN(8) {
			case 0:
			case 1:
				right = append(right, character, drawCharacter())
			default:
				for _, weight := range collation.AppendWeights(nil, string(character)) {
					right = append(right, charactersByWeight[weight])
				}
			}
		}
		pairs = append(pairs, [2]string{string(left), string(right)})
	}
	return pairs
}

func TestTablesMatchMySQL(t *testing.T) {
	database, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	for _, statement := range []string{"CREATE DATABASE unicode", `CREATE TABLE unicode.characters (code INT PRIMARY KEY, value VARCHAR(32)) ENGINE MyISAM
		WITH RECURSIVE bytes (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM bytes WHERE n < 255),
		codes AS (SELECT high.n << 16 | middle.n << 8 | low.n AS code FROM bytes high, bytes middle, bytes low WHERE high.n <= 16)
		SELECT code, CONVERT(CHAR(code USING utf32) USING utf8mb4) AS value FROM codes WHERE code NOT BETWEEN 55296 AND 57343 ORDER BY code`} {
		_, err := database.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	seed := rand.Uint64()
	t.Logf("seed=%d", seed)
	for _, name := range acceptedCollations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mysql := readReference(t, database, name)
			if stored, err := tableFiles.ReadFile(getTablePath(name)); err == nil && *isUpdating {
				require.NoError(t, os.WriteFile(getTablePath(name), mysql.generateTable(t), 0o644))
			} else if err == nil {
				require.True(t, bytes.Equal(stored, mysql.generateTable(t)), "%s differs from MySQL's weights", getTablePath(name))
			}
			if *isUpdating {
				return
			}
			mysql.checkCharacterOrder(t)
			mysql.checkCaseMappings(t)
			collation := GetCollation(ID(mysql.id))
			pairs, results := mysql.matchEqualCharacters(t)
			for index, pair := range pairs {
				require.Equal(t, results[index] == 1, collation.MatchCharacters([]rune(pair[0])[0], []rune(pair[1])[1]), "LIKE of %+q", pair)
			}
			pairs = mysql.makeRandomPairs(rand.New(rand.NewPCG(seed, 0)), 20_000)
			for index, expected := range mysql.evaluatePairs(t, "STRCMP(%s, %s)", pairs) {
				require.Equal(t, expected, collation.CompareTexts(pairs[index][0], pairs[index][1]), "STRCMP of %+q", pairs[index])
			}
		})
	}
}
