package node

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/soheilhy/cmux"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc"
)

// HealthPath is the only path that is served without credentials. It answers 200 while the node is
// ready and 503 while it starts or stops, with a Health as the body.
const HealthPath = "/health"

const httpHeaderTimeout = 10 * time.Second

// Health is the response of HealthPath.
type Health struct {
	IsReady bool `json:"is_ready"`
	// PID tells a supervisor that the answer comes from the process that it started.
	PID int `json:"pid"`
	// Problem says why the node cannot become ready, and what the operator can do, or is empty.
	Problem string `json:"problem,omitempty"`
}

// startHTTPServer serves HTTPS and plain HTTP on one port, at which a gateway also accepts gRPC.
func (environment *Environment) startHTTPServer(tlsConfig *tls.Config) error {
	listener, err := net.Listen("tcp", environment.Config.HTTPListenAddress)
	if err != nil {
		return fmt.Errorf("serve HTTP; choose another --http-listen: %w", err)
	}
	host, port, _ := net.SplitHostPort(listener.Addr().String())
	if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(environment.Config.AdvertiseAddress)
	}
	environment.HTTPAddress = net.JoinHostPort(host, port)

	mux := environment.Mux
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	faults.RegisterHandlers(mux)

	server := &http.Server{
		Handler:           http.HandlerFunc(environment.serveHTTP),
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(environment.Logger.Handler(), slog.LevelDebug),
	}
	httpsListener := rpc.NewChannelListener(listener.Addr())
	environment.PeerListener = rpc.NewChannelListener(listener.Addr())
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if environment.Config.Role == RoleGateway && slices.Equal(hello.SupportedProtos, []string{rpc.GRPCProtocol}) {
			return environment.Credentials.MakePeerTLSConfig(rpc.GRPCProtocol), nil
		}
		return tlsConfig, nil
	}
	tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven
	tlsConfig.NextProtos = []string{"http/1.1"}
	multiplexer := cmux.New(listener)
	multiplexer.SetReadTimeout(httpHeaderTimeout)
	multiplexer.HandleError(func(err error) bool {
		// Without file descriptors, the multiplexer would retry in a busy loop.
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			time.Sleep(rpc.AcceptRetryDelay)
		}
		return true
	})
	tlsListener := multiplexer.Match(cmux.TLS())
	plainListener := multiplexer.Match(cmux.Any())
	// These return only when the listener and the server are closed.
	go rpc.AcceptConnections(tlsListener, func(socket net.Conn) {
		ctx, cancel := context.WithTimeout(context.Background(), httpHeaderTimeout)
		defer cancel()
		switch connection := tls.Server(socket, tlsConfig); {
		case connection.HandshakeContext(ctx) != nil:
			socket.Close()
		case connection.ConnectionState().NegotiatedProtocol == rpc.GRPCProtocol:
			if environment.Credentials.AdmitClient(connection) {
				environment.PeerListener.DeliverConnection(connection)
			}
		default:
			httpsListener.DeliverConnection(connection)
		}
	})
	go func() { _ = server.Serve(httpsListener) }()
	go func() { _ = server.Serve(plainListener) }()
	go func() { _ = multiplexer.Serve() }()
	environment.addCleanup(func() {
		listener.Close()
		server.Close()
		environment.PeerListener.Close()
	})
	return nil
}

func (environment *Environment) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	switch {
	case request.URL.Path == HealthPath:
		health := Health{PID: os.Getpid(), Problem: environment.getProblem()}
		health.IsReady = environment.isReady.Load() && health.Problem == ""
		writer.Header().Set("Content-Type", "application/json")
		if !health.IsReady {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(writer).Encode(health)
	case request.TLS == nil && !isLoopbackAddress(request.RemoteAddr):
		// A password must not cross a network in clear text.
		http.Redirect(writer, request, "https://"+request.Host+request.URL.RequestURI(), http.StatusTemporaryRedirect)
	case environment.isAuthenticated(request):
		environment.Mux.ServeHTTP(writer, request)
	default:
		writer.Header().Set("WWW-Authenticate", `Basic realm="rangefill", charset="UTF-8"`)
		http.Error(writer, "log in as root with the password in "+RootPasswordFileName+", or present a client certificate", http.StatusUnauthorized)
	}
}

func (environment *Environment) isAuthenticated(request *http.Request) bool {
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		return true
	}
	user, password, _ := request.BasicAuth()
	actual, expected := sha256.Sum256([]byte(password)), sha256.Sum256([]byte(environment.RootPassword))
	return subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 && user == RootUser
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return net.ParseIP(host).IsLoopback()
}
