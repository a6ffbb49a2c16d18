package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/embedded"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func init() {
	cmd := &cobra.Command{
		Use:   "dashboard FOLDER",
		Short: "Open the dashboard of a job that has its own service",
		Long: `Serve the dashboard of a one-machine job until interrupted, and open it in a browser if there is a
display. It works during the job and after it. A shared service needs no command: each node serves the page at /.

The address holds a secret. Whoever has it can read and change the job's ledger until this command ends.`,
		Example: "  replayaudit dashboard out/replayaudit",
		Args:    cobra.ExactArgs(1),
	}
	port := cmd.Flags().Uint16("port", 0, "the port on 127.0.0.1, as for an SSH tunnel (default any free one)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, folder := cmd.Context(), identity.AuditFolder(args[0])
		if !embedded.Exists(folder) {
			return exitError{exitUnknownRun, fmt.Errorf("%s holds no job with a service of its own; for a shared service, browse to any of its nodes", folder)}
		}
		if err := formerService(folder); err != nil {
			return err
		}
		slog.SetLogLoggerLevel(slog.LevelError)
		access, err := embedded.Reach(ctx, folder, 5*time.Second, cmd.ErrOrStderr())
		if err != nil {
			return ownServiceError(err)
		}
		defer access.Close()
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		whole, err := storage.Abs(folder)
		if err != nil {
			return err
		}
		service, path := embedded.Proxy(folder)
		proxy := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := formerService(folder); err != nil { // The run may move while the page is open.
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			w.Header().Set("Replayaudit-Folder", url.PathEscape(whole)) // for the commands that the page suggests
			service.ServeHTTP(w, r)
		})
		page := fmt.Sprint("http://", listener.Addr(), path)
		fmt.Fprintf(cmd.OutOrStdout(), "The dashboard is at %s until you press Ctrl-C.\n", page)
		if os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != "" {
			defer openInBrowser(page, folder)()
		}
		web := &http.Server{Handler: credential.RefuseWebPages(listener.Addr(), nil, proxy), ReadHeaderTimeout: 10 * time.Second}
		context.AfterFunc(ctx, func() { web.Close() })
		if err := web.Serve(listener); ctx.Err() == nil {
			return err
		}
		return nil
	}
	root.AddCommand(cmd)
}

// openInBrowser opens a secret address by way of a private file in dir, since every user can see a command's
// arguments. It returns a function that removes the file.
func openInBrowser(page, dir string) (remove func()) {
	file, err := os.CreateTemp(dir, "dashboard-*.html")
	if err != nil {
		return func() {}
	}
	defer file.Close()
	fmt.Fprintf(file, `<meta http-equiv="refresh" content="0; url=%s">`, page)
	path, _ := filepath.Abs(file.Name())
	go func() { _ = exec.Command("xdg-open", path).Run() }()
	return func() { os.Remove(path) }
}
