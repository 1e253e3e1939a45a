package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
)

func runInProcess(t *testing.T, arguments ...string) (exitStatus int, output string) {
	var buffer bytes.Buffer
	return runCommandLine(t.Context(), arguments, strings.NewReader(""), &buffer, &buffer), buffer.String()
}

func TestExitStatusAndMessage(t *testing.T) {
	directory := t.TempDir()
	for commandLine, expected := range map[string]struct {
		exitStatus int
		message    string
	}{
		"version":                                      {0, "rangefill "},
		"completion bash":                              {0, "__start_rangefill"},
		"job --help":                                   {0, "watch"},
		"":                                             {exitUsage, "a command is required"},
		"clustre":                                      {exitUsage, `did you mean "cluster"`},
		"cluster restart":                              {exitUsage, "unknown command"},
		"cluster start":                                {exitUsage, `"dir" not set`},
		"cluster start --dir DIR --workers 0":          {exitUsage, "--workers must be at least 1"},
		"cluster start --dir DIR --stores -1":          {exitUsage, "not negative"},
		"cluster start --dir DIR --stores 2":           {exitFailure, "at least 3 stores"},
		"cluster status":                               {exitUsage, "either --dir"},
		"cluster status --join 127.0.0.1:1":            {exitUsage, "requires --certs-dir"},
		"cluster status --dir DIR":                     {exitFailure, "holds no cluster"},
		"cluster add-node --dir DIR --role x":          {exitUsage, "must be one of"},
		"job show --dir DIR first":                     {exitUsage, "must be a number"},
		"index verify --dir DIR shop.orders":           {exitUsage, "accepts 2 arg"},
		"bench --scenario storm":                       {exitUsage, "must be one of"},
		"bench --rows 0":                               {exitUsage, "--rows=0"},
		"binlog enable --dir DIR --retention 0":        {exitUsage, "must be above 0"},
		"binlog enable --dir DIR --max-lag 1s":         {exitUsage, "expected from 10s"},
		"binlog enable --dir DIR --tables orders":      {exitUsage, "DATABASE.TABLE"},
		"workload run --dir DIR":                       {exitUsage, "--rate > 0"},
		"workload init --rows 9 --shard 2/2":           {exitUsage, "INDEX < COUNT"},
		"store --join 127.0.0.1:1 --certs-dir DIR":     {exitUsage, `"data-dir" not set`},
		"worker --join 127.0.0.1:1 --certs-dir DIR":    {exitFailure, "certs create"},
		"worker --join 127.0.0.1:1 --memory-bytes big": {exitUsage, "512MiB"},
	} {
		t.Run(commandLine, func(t *testing.T) {
			exitStatus, output := runInProcess(t, strings.Fields(strings.ReplaceAll(commandLine, "DIR", directory))...)
			require.Equal(t, expected.exitStatus, exitStatus, output)
			require.Contains(t, output, expected.message)
		})
	}
}

func TestEnvironmentSetsFlagsThatTheCommandLineOmits(t *testing.T) {
	fromEnvironment, fromFlag := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	t.Setenv("RANGEFILL_CERTS_DIR", fromEnvironment)
	for directory, arguments := range map[string][]string{fromEnvironment: {"certs", "create"}, fromFlag: {"certs", "create", "--certs-dir", fromFlag}} {
		exitStatus, output := runInProcess(t, arguments...)
		require.Zero(t, exitStatus, output)
		info, err := os.Stat(filepath.Join(directory, node.RootPasswordFileName))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	}
	exitStatus, _ := runInProcess(t, "certs", "create")
	require.Equal(t, exitFailure, exitStatus, "existing credentials must not be replaced")

	t.Setenv("RANGEFILL_ROWS", "many")
	exitStatus, output := runInProcess(t, "bench")
	require.Equal(t, exitUsage, exitStatus)
	require.Contains(t, output, "RANGEFILL_ROWS")
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !command.HasSubCommands() {
			require.Contains(t, command.Example, command.CommandPath())
		}
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}

func TestSplitStatements(t *testing.T) {
	for text, expected := range map[string][]string{
		"SELECT 1":                       {"SELECT 1"},
		"SELECT 1;":                      {"SELECT 1"},
		"SELECT 1;SELECT 2; ; -- end\n":  {"SELECT 1", "SELECT 2"},
		`SELECT ';', "\";", ` + "`;`; x": {`SELECT ';', "\";", ` + "`;`", " x"},
		"SELECT 1 /* ; */ -- ;\n+ 2;":    {"SELECT 1 /* ; */ -- ;\n+ 2"},
		"/*!40101 SET a = 1 */; BEGIN;":  {"/*!40101 SET a = 1 */", " BEGIN"},
		"SELECT 1 FOR UPDATE; SELECT 2;": {"SELECT 1 FOR UPDATE", " SELECT 2"},
		"SELECT 'é'; SELECT 'open;":      {"SELECT 'é'", " SELECT 'open;"},
	} {
		statements, remainder := splitStatements(text, true)
		require.Equal(t, expected, statements, text)
		require.Empty(t, remainder)
	}
	statements, remainder := splitStatements("BEGIN; SELECT 'a;\n", false)
	require.Equal(t, []string{"BEGIN"}, statements)
	require.Equal(t, " SELECT 'a;\n", remainder)
}

func TestProgressEscapesControlCharacters(t *testing.T) {
	job := &queue.JobStatus{Table: "shop.\x1b[2J", Error: "key\nfake line", State: "rolled_back"}
	var output bytes.Buffer
	newProgressDisplay(&output).showJob(job)
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
	require.NotContains(t, strings.Join(formatJobProgress(job), ""), "\x1b")
}
