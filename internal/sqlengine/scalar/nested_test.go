package scalar

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rangefill/internal/sqlengine/sqlerror"
)

var (
	nestedSeed  = flag.Uint64("nested-seed", 1, "the seed of TestNestedExpressions")
	nestedCount = flag.Int("nested-count", 5000, "the number of expressions of TestNestedExpressions")
)

// nestedForms lists the expressions of each sort: numbers (N), strings (S), dates (D), times (T), documents (J) and conditions (B).
var nestedForms = map[byte]string{
	'N': "(#N + #N);(#N - #N);(#N * #N);(#N / #N);(#N % #N);(#N DIV #N);(- #N);ABS(#N);ROUND(#N, 1);ROUND(#N);TRUNCATE(#N, 2);CEIL(#N);FLOOR(#N);SIGN(#N);" +
		"COALESCE(#N, #N);IF(#B, #N, #N);NULLIF(#N + 0, #N + 0);GREATEST(#N, #N);CAST(#N AS SIGNED);CAST(#N AS DECIMAL(20,3));CAST(#S AS DECIMAL(10,2));LENGTH(#S);" +
		"LOCATE(#S, #S);YEAR(#D);WEEK(#D, 3);DATEDIFF(#D, #D);UNIX_TIMESTAMP(#D);TIMESTAMPDIFF(MINUTE, #D, #D);TIME_TO_SEC(#T);HOUR(#T);JSON_LENGTH(#J);CRC32(#S);#B",
	'S': "CONCAT(#S, #S);CONCAT(#N);CONCAT(#D, '');CONCAT(#T);UPPER(#S);TRIM(#S);LEFT(#S, 3);SUBSTRING(#S, 2, 5);REPLACE(#S, '2', #S);LPAD(#N, 8, '0');HEX(#S);MD5(#S);" +
		"COALESCE(#S, #S);IFNULL(#N, #S);IFNULL(#D, #S);IF(#B, #S, #S);NULLIF(#S, #S);LEAST(#S, #S);CAST(#N AS CHAR);DATE_FORMAT(#D, '%Y-%m %T');FORMAT(#N, 2);JSON_UNQUOTE(#J);DAYNAME(#D)",
	'D': "DATE(#D);LAST_DAY(#D);(#D + INTERVAL 1 MONTH);(#D - INTERVAL 90 MINUTE);COALESCE(#D, #D);IF(#B, #D, #D);GREATEST(#D, #D);" +
		"CAST(#D AS DATETIME);FROM_UNIXTIME(#N);ADDTIME(#D, #T);TIMESTAMP(#D, #T);CONVERT_TZ(#D, '+00:00', '+02:00')",
	'T': "TIME(#D);TIMEDIFF(#T, #T);TIMEDIFF(#D, #D);SEC_TO_TIME(#N);ADDTIME(#T, #T);COALESCE(#T, #T);LEAST(#T, #T)",
	'J': "JSON_ARRAY(#N, #S);JSON_OBJECT('a', #J, 'd', #D);JSON_EXTRACT(#J, '$[0]');JSON_EXTRACT(#J, '$.a');JSON_SET(#J, '$.a', #N);JSON_MERGE_PATCH(#J, #J)",
	'B': "(#N = #N);(#N < #N);(#S = #S);(#S >= #S);(#D < #D);(#D = #D);(#T > #T);(#J = #J);(#J > #N);(#J = #S);(#N IN (#N, #N));(#S IN (#S, #S));(#N BETWEEN #N AND #N);" +
		"(#D BETWEEN #D AND '2024-02-01');(#S LIKE '%2%');(#S = #N);(#B AND #B);(#B OR #N);(NOT #B);(#N IS NULL);(#D IS NULL)",
}

var nestedKinds = map[byte][]kind{
	'N': {kindSigned, kindSigned, kindUnsigned, kindDecimal, kindDecimal, kindDouble, kindFloat}, 'S': {kindText, kindText, kindText, kindEnum},
	'D': {kindDate, kindDatetime}, 'T': {kindTime}, 'J': {kindJSON}, 'B': {kindSigned},
}

// TestNestedExpressions compares random compositions with MySQL. The matrix has only one construct in each cell.
func TestNestedExpressions(t *testing.T) {
	edgeValues, random := readEdgeValues(t), rand.New(rand.NewPCG(*nestedSeed, 0))
	current := &template{text: "NULL"}
	reference, local := newReferenceEvaluator(t, startReference(t, &edgeValues), current), newLocalEvaluator(t, current)
	var cell []testOperand
	var generateText func(sort byte, depth int) string
	generateText = func(sort byte, depth int) string {
		if depth <= 0 {
			candidates := slices.DeleteFunc(slices.Clone(edgeValues[nestedKinds[sort][random.IntN(len(nestedKinds[sort]))]]), func(input testOperand) bool {
				return input.form > asColumn || strings.Contains(input.columnType, "latin1")
			})
			cell = append(cell, candidates[random.IntN(len(candidates))])
			return "@" + strconv.Itoa(len(cell))
		}
		forms := strings.Split(nestedForms[sort], ";")
		parts := strings.Split(forms[random.IntN(len(forms))], "#")
		for index := 1; index < len(parts); index++ {
			parts[index] = generateText(parts[index][0], depth-1-random.IntN(2)) + parts[index][1:]
		}
		return strings.Join(parts, "")
	}
	rejectedCount, failedCount := 0, 0
	for range *nestedCount {
		cell, local.signatures = nil, nil
		current.text = generateText("NNSSDTJBB"[random.IntN(9)], 2)
		local.tree = parseExpression(t, current.text)
		actual := local.evaluateCell(cell)
		if actual.errorCode == int(sqlerror.NotSupported) || slices.ContainsFunc(local.signatures, func(used signature) bool { return !isAccepted(used) }) {
			rejectedCount++
		} else if expected := reference.evaluateCell(cell, false); actual.errorCode == int(codeOutOfRange) || expected.errorCode == int(codeOutOfRange) {
			// Whether an operand that overflows is evaluated at all depends on the order of evaluation.
			failedCount++
		} else if !actual.agreesWith(expected) {
			t.Errorf("%s\t%q\t%s, expected %s", current.text, cell, actual, expected)
		}
	}
	t.Logf("expression_count=%d rejected_count=%d failed_count=%d", *nestedCount, rejectedCount, failedCount)
}
