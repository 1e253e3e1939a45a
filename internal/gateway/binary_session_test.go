package gateway_test

import "github.com/stretchr/testify/require"

func init() { protocolTests["binary_session_parameters"] = testBinarySessionParameters }

func testBinarySessionParameters(fixture *fixture) {
	fixture.execute("SET NAMES binary")
	require.Equal(fixture, "1,a", fixture.query("SELECT 'ann' LIKE CONCAT(?, '%'), UPPER(?)", "a", "a"))
}
