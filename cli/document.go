package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/documents"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/storage"
)

// documentsFile is in the network folder.
const documentsFile = "documents.toml"

type documentSettings struct {
	Store       string `toml:"store"`
	Credentials string `toml:"credentials,omitempty"`
	Ledger      string `toml:"ledger"`
}

func (s *session) storeWith(settings documentSettings, member string) (*documents.Store, error) {
	return documents.New(documents.Config{
		Client: s.Client, Ledger: settings.Ledger, Location: settings.Store, CredentialsFile: settings.Credentials,
		KeysFolder: filepath.Join(s.network.Dir, config.MembersFolder, member+".documents"),
	})
}

func (s *session) documentSettings() (settings documentSettings, _ error) {
	file := filepath.Join(s.network.Dir, documentsFile)
	err := config.ReadTOML(file, &settings)
	if errors.Is(err, fs.ErrNotExist) {
		err = &client.Error{Kind: client.ErrInvalid, Code: "no_store",
			Reason: s.network.Dir + " names no store of documents: run 'document init --store PLACE --ledger LEDGER'"}
	}
	config.Resolve(file, &settings.Credentials)
	if !storage.IsAddress(settings.Store) {
		config.Resolve(file, &settings.Store)
	}
	return settings, err
}

// documentsOf opens the store that the network folder names.
func (s *session) documentsOf(member string) (*documents.Store, error) {
	settings, err := s.documentSettings()
	if err != nil {
		return nil, err
	}
	return s.storeWith(settings, member)
}

// checkDocuments fails unless each signer's member can fetch the documents of a draft that it has yet to sign.
func (s *session) checkDocuments(ctx context.Context, draft *client.Draft, signers ...client.Signer) error {
	for _, signer := range signers {
		if !draft.SignedBy(signer) {
			open := func() (*documents.Store, error) { return s.documentsOf(signer.Name) }
			if err := documents.CheckWith(ctx, draft, open); err != nil {
				return err
			}
		}
	}
	return nil
}

func (app App) documentCommand() *cobra.Command {
	return group("document", "Exchange files that only their parties can read",
		app.documentInitCommand(), app.documentPutCommand(), app.documentGetCommand(), app.documentShareCommand(),
		app.documentEraseCommand())
}

func (app App) documentInitCommand() *cobra.Command {
	var settings documentSettings
	command := &cobra.Command{
		Use: "init", Short: "Name the store, and announce the member's document key there", Args: cobra.NoArgs,
		Long: `Name the store, and announce the member's document key there. It is safe to repeat. Run it again whenever the member's
own key is replaced. For a delegate it only names the store.`,
		Example: app.examples("document init --as ebank --store /mnt/documents --ledger trade",
			"document init --as ebank --store https://s3.example/documents --credentials s3.keys --ledger trade"),
	}
	command.Flags().StringVar(&settings.Store, "store", "", "a `folder` that exists, or an S3 bucket (default the one named before)")
	command.Flags().StringVar(&settings.Credentials, "credentials", "", "the `file` with a bucket's access key and secret key")
	command.Flags().StringVar(&settings.Ledger, "ledger", "", "the `ledger` whose list of members says which keys are theirs")
	command.MarkFlagsRequiredTogether("store", "ledger")
	target := app.signerFlags(command, "the `member` whose key it is")
	command.RunE = target.run(func(ctx context.Context, s *session, _ []string) error {
		member, err := s.member()
		if err != nil {
			return err
		}
		given := slices.ContainsFunc([]string{"store", "credentials"}, command.Flags().Changed)
		if given {
			err = settings.makeAbsolute()
		} else {
			settings, err = s.documentSettings()
		}
		if err != nil {
			return err
		}
		store, err := s.storeWith(settings, member.Name)
		if err != nil {
			return err
		}
		if s.signerNames()[0] == member.Name {
			file, err := store.Announce(ctx, member)
			if err != nil {
				return err
			}
			fmt.Fprintf(s.out, "%s can be sent documents in %s.\nKeep a copy of its key, %s\n", member.Name, settings.Store, file)
		}
		if !given {
			return nil
		}
		return config.WriteTOML(filepath.Join(s.network.Dir, documentsFile), settings)
	})
	return command
}

func (settings *documentSettings) makeAbsolute() (err error) {
	if settings.Store == "" {
		return usageError("--store must name a folder or a bucket")
	}
	for _, path := range []*string{&settings.Store, &settings.Credentials} {
		if *path != "" && !storage.IsAddress(*path) && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

// inStore makes the body of a command that takes one argument, and acts as one member.
func (app App) inStore(
	command *cobra.Command, action func(context.Context, *session, *documents.Store, client.Signer, string) error,
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.RunE = app.signerFlags(command, "the `member` who acts").run(func(ctx context.Context, s *session, args []string) error {
		signer, err := s.member()
		if err != nil {
			return err
		}
		store, err := s.documentsOf(signer.Name)
		if err != nil {
			return err
		}
		return action(ctx, s, store, signer, args[0])
	})
	return command
}

func readersFlag(command *cobra.Command) *[]string {
	to := command.Flags().StringSlice("to", nil, "the `members` who may read it")
	require(command, "to")
	return to
}

func (app App) documentPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "put FILE", Short: "Encrypt a file to some members, store it, and print its reference",
		Long: "Encrypt a file of up to 1 GiB to some members and to your own, store it, and print its reference, which a call " +
			"takes as an argument. The file - is standard input.",
		Example: app.examples("document put invoice.pdf --to ibank --as ebank"),
	}
	to, asJSON := readersFlag(command), jsonFlag(command)
	return app.inStore(command, func(ctx context.Context, s *session, store *documents.Store, who client.Signer, path string) error {
		content := command.InOrStdin()
		if path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			if info, err := file.Stat(); err == nil && documents.CheckSize(info.Size()) != nil {
				return documents.CheckSize(info.Size())
			}
			content = file
		}
		reference, err := store.Put(ctx, who, *to, content)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(s.out, map[string]documents.Reference{"reference": reference})
		}
		_, err = fmt.Fprintln(s.out, reference)
		return err
	})
}

func (app App) documentGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "get REFERENCE|KEY", Short: "Fetch a document, and check it against its reference",
		Long: `Fetch a document, and check it against its reference. With --field, it takes the reference from that field of a record,
as the ledger certifies it now. The file appears only once all of it has been checked.`,
		Example: app.examples("document get trade/credits/credit/ebank/LC-7 --field invoice --out invoice.pdf --as ibank",
			"document get $reference --out invoice.pdf --as ibank"),
	}
	field := command.Flags().String("field", "", "the `name` of the record's field that has the reference")
	out := command.Flags().StringP("out", "o", "", "the new `file` to write, or - for standard output")
	require(command, "out")
	return app.inStore(command, func(ctx context.Context, s *session, store *documents.Store, who client.Signer, text string) error {
		reference, err := documents.ParseReference(text)
		if command.Flags().Changed("field") {
			reference, err = s.certifiedReference(ctx, who, text, *field)
		}
		switch {
		case err != nil:
			return err
		case *out == "-":
			return store.Get(ctx, reference, s.out)
		}
		return writeNewWhole(*out, func(file io.Writer) error { return store.Get(ctx, reference, file) })
	})
}

func (s *session) certifiedReference(ctx context.Context, who client.Signer, key, field string) (r documents.Reference, _ error) {
	values, err := s.Read(ctx, who, key)
	if err != nil {
		return r, err
	}
	var record map[string]json.RawMessage
	var text string
	if values[0] == nil {
		return r, fmt.Errorf("there is no record %s", key)
	}
	if json.Unmarshal(values[0], &record) != nil || json.Unmarshal(record[field], &text) != nil {
		return r, usageError("the record %s has no field %.80q with text in it", key, field)
	}
	return documents.ParseReference(text)
}

// writeNewWhole is writeWhole for a file that only its owner can read, and that takes no other's place.
func writeNewWhole(path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil || path == "" {
		return usageError("--out must name a new file, and %q is not one", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	if err := write(file); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return errors.Join(file.CloseAtomicallyReplace(), file.Cleanup(), durable.SyncDir(filepath.Dir(path)))
}

func (app App) documentShareCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "share REFERENCE", Short: "Let more members read a document, under the same reference",
		Example: app.examples("document share $reference --to carrier --as ibank"),
	}
	to := readersFlag(command)
	return app.inStore(command, func(ctx context.Context, _ *session, store *documents.Store, who client.Signer, text string) error {
		reference, err := documents.ParseReference(text)
		if err != nil {
			return err
		}
		return store.Share(ctx, who, reference, *to)
	})
}

func (app App) documentEraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "erase REFERENCE", Short: "Delete every version of a document from the store, for all its readers",
		Example: app.examples("document erase $reference --as ebank"),
	}
	return app.inStore(command, func(ctx context.Context, s *session, store *documents.Store, _ client.Signer, text string) error {
		reference, err := documents.ParseReference(text)
		if err != nil {
			return err
		}
		if err := store.Erase(ctx, reference); err != nil {
			return err
		}
		_, err = fmt.Fprintf(s.out, "The store has nothing in %s.\n", reference.Folder())
		return err
	})
}
