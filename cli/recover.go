package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/wire"
)

// recoverFlags are the sources of a recovery, as its operator names them.
type recoverFlags struct {
	from, receipts, trusted  []string
	without                  []string
	state                    []byte
	credentials, key, export string
	keep                     string
	admitLoss                bool
	acceptDamage, dryRun     bool
	cut                      validator.CutRequest
	seats, barred, rivals    []string
}

func (app App) recoverCommand() *cobra.Command {
	var given recoverFlags
	var asJSON *bool
	command := &cobra.Command{
		Use:   "recover FOLDER...",
		Short: "Bring a ledger's validators back from whatever is left of it",
		Long: `Bring back the stopped validators in the FOLDERs, which are of one ledger. It rebuilds the ledger from what their folders
still hold, from the backups that they ship, and from each source given with --from. It checks those from the genesis, and says
what it found and what it will do. It deletes nothing that a folder held, and never writes to a source.

A source is a folder or an S3 address to which backups were shipped, the folder of a stopped validator or observer, or a file that
'validator backup' wrote. The folder of another ledger's validator gives the last certificate that it has of this ledger.

All the sources and receipts must lie on one history of blocks. If machines were put back, or there are rival cuts, the command
lists the histories and fails. The operators then agree on one, and name it with --keep.

No certificate covers a state, so the sources' states are compared. It takes one that more operators give than may lie, or that
is in your own folder, or in a backup that your own key has signed. Any other state must be named with --state. Give at most one
file from each operator.

A validator that stopped cleanly has left its last votes beside its key. If the sources reach those, it goes on as if it had only
been restarted. Otherwise it may have signed blocks that are lost, and the command fails.

The ledger can then go on only by a cut, which a majority of its operators sign. They pass one file round, and each runs this
command with --cut FILE and the same sources. The first drafts it. Each checks it against the sources, and SIGNS it. Once it has
enough signatures, the command fills the folder, so those who signed earlier run it again.

With --dry-run and no --from or --cut, it also rebuilds the ledger from each validator's own backup alone, and reads all the
history there. It fails if any of that is damaged or missing.`,
		Example: app.examples(
			"recover /srv/calltree/cash",
			"recover /srv/calltree/cash --from https://s3.example/backups --credentials s3.keys --key backup.key",
			"recover /srv/calltree/cash --from inst02.tar.gz --cut cash.cut --seat 6=inst41-cash.json",
			"recover /srv/calltree/cash --dry-run                  # try the backup while the validator runs"),
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, folders []string) error {
			if given.admitLoss {
				return usageError("--admit-loss has gone, since every cut now says that blocks may be missing: leave it out")
			}
			given.dryRun = given.dryRun || given.export != ""
			request, err := app.planRecovery(folders, given)
			if err != nil {
				return err
			}
			if given.dryRun {
				scratch, release, err := takeScratch(os.TempDir())
				if err != nil {
					return err
				}
				defer release()
				request.Scratch = scratch
			}
			report := recoveryReport{out: command.OutOrStdout(), asJSON: *asJSON, dryRun: given.dryRun}
			switch err := given.run(command, request, report.show); {
			case errors.Is(err, validator.ErrDamagedSource):
				return fmt.Errorf("%w, so nothing has been changed: add a source, or go on without that part with --accept-damage", err)
			case errors.Is(err, validator.ErrTwoHistories):
				return fmt.Errorf("%w\nNothing has been changed. Agree with the other operators which history to keep, and name it "+
					"with --keep. The calls that only another has are then lost", err)
			case errors.Is(err, validator.ErrLockedSource):
				return fmt.Errorf("%w, so nothing has been changed: give --key a file with all the secret keys, use a binary with that "+
					"contract, or leave that backup out with --without", err)
			case errors.Is(err, validator.ErrOutage):
				return fmt.Errorf("%w\nNothing has been changed: put that right, and run this again. If the source is gone for good, "+
					"take it out of --from, or of backup in the validator's settings", err)
			case errors.Is(err, recovery.ErrDisputed):
				return fmt.Errorf("%w. Add other operators' sources, or give the hash that you believe with --state", err)
			case err != nil || given.export != "":
				return err
			}
			return report.conclude()
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&given.from, "from", nil, "one more `source`; may be repeated")
	flags.StringVar(&given.credentials, "credentials", "", "a `file` with the two S3 keys (default backup_credentials)")
	flags.StringVar(&given.key, "key", "", "a `file` with the secret key of encrypted backups (default backup_key)")
	flags.StringArrayVar(&given.trusted, "trust", nil, "believe the states signed by the validator or observer in a public `file`")
	flags.StringArrayVar(&given.receipts, "receipts", nil, "a `file` of members' receipts, to show lost blocks and other histories")
	flags.StringArrayVar(&given.without, "without", nil, "leave out what the validator or observer of this `name` has shipped")
	flags.BytesHexVar(&given.state, "state", nil, "believe the checkpoint with this `hash`, if the sources do not settle on one")
	flags.StringVar(&given.keep, "keep", "", "keep the history of this `name`, if the sources have more than one")
	flags.BoolVar(&given.acceptDamage, "accept-damage", false, "do without what a damaged source should have had")
	flags.BoolVar(&given.dryRun, "dry-run", false, "rebuild the ledger in $TMPDIR, say what would be done, and change nothing")
	flags.StringVar(&given.cut.File, "cut", "", "draft, sign or enter the cut in this `file`")
	flags.StringArrayVar(&given.seats, "seat", nil, "in a new cut, give a lost validator's seat to a newcomer: `SEAT=FILE`")
	flags.StringArrayVar(&given.barred, "bar", nil, "in a new cut, bar the key in a member's public `file`, since it was replaced")
	flags.StringArrayVar(&given.rivals, "supersede", nil, "in a new cut, supersede a rival `file` that a peer has accepted")
	flags.BoolVar(&given.admitLoss, "admit-loss", false, "")
	flags.Lookup("admit-loss").Hidden = true
	flags.StringVar(&given.export, "export", "", "only write a first state, with used ids, timers and ports, to a new `file`")
	command.MarkFlagsMutuallyExclusive("cut", "export")
	asJSON = jsonFlag(command)
	return command
}

func (given recoverFlags) run(command *cobra.Command, request validator.Recovery, show func(*validator.Findings)) error {
	ctx := command.Context()
	if given.export == "" {
		return validator.Recover(ctx, request, show)
	}
	var leftBehind []string
	err := writeFirstState(request.Validators[0], given.export, func(yield func(string, []byte) bool) error {
		request.Export, request.LeftBehind = yield, func(lines []string) { leftBehind = lines }
		return validator.Recover(ctx, request, show)
	})
	if err == nil {
		printLeftBehind(command.ErrOrStderr(), given.export, leftBehind)
	}
	return err
}

func (app App) planRecovery(folders []string, given recoverFlags) (request validator.Recovery, err error) {
	request = validator.Recovery{
		AcceptDamage: given.acceptDamage, DryRun: given.dryRun, Without: given.without, Chosen: given.state, Keep: given.keep,
	}
	if request.Cut, err = given.cutRequest(); err != nil {
		return request, err
	}
	nodeOf := app.nodeOf
	if given.export != "" {
		nodeOf = app.nodeWithAnyKey
	}
	var access storage.Config
	for _, folder := range folders {
		settings, err := app.loadSettings(folder)
		if err != nil {
			return request, err
		}
		settings.BackupKey = cmp.Or(given.key, settings.BackupKey)
		settings.BackupCredentials = cmp.Or(given.credentials, settings.BackupCredentials)
		if access.Location == "" {
			access = settings.Storage()
		}
		cfg, err := nodeOf(settings, io.Discard)
		if err != nil {
			return request, err
		}
		request.Validators = append(request.Validators, cfg)
	}
	for _, source := range given.from {
		access.Location = source
		if err := app.addSource(&request, access); err != nil {
			return request, fmt.Errorf("--from: %w", err)
		}
	}
	for _, path := range given.trusted {
		public, err := config.ReadPublicValidator(path)
		if err != nil {
			return request, err
		}
		request.Trusted = append(request.Trusted, public.GetNodeKey())
	}
	for _, path := range given.receipts {
		err = errors.Join(err, readReceipts(path, func(receipt *wire.Receipt) error {
			for _, certificate := range append(receipt.Handovers, receipt.Certificate) {
				request.Evidence = append(request.Evidence, validator.Evidence{Holder: "a receipt in " + path, Certificate: certificate})
			}
			return nil
		}))
	}
	return request, err
}

func (given recoverFlags) cutRequest() (request *validator.CutRequest, err error) {
	if given.cut.File == "" {
		if len(given.seats)+len(given.barred)+len(given.rivals) > 0 {
			err = usageError("--seat, --bar and --supersede need --cut")
		}
		return request, err
	}
	request = &given.cut
	request.Seats = map[int]*wire.Validator{}
	for _, pair := range given.seats {
		number, path, _ := strings.Cut(pair, "=")
		seat, err := strconv.Atoi(number)
		if err != nil || path == "" || request.Seats[seat] != nil {
			return nil, usageError("--seat %.80q is not a seat that is named once, an equals sign and a public file", pair)
		}
		newcomer, site, err := config.ReadPlacedValidator(path)
		if err != nil {
			return nil, err
		}
		request.Seats[seat], request.Sites = newcomer, append(request.Sites, &wire.Placement{Validator: newcomer.GetName(), Site: site})
	}
	for _, path := range given.rivals {
		rival, err := cut.Read(path)
		if err != nil {
			return nil, err
		}
		request.Supersedes = append(request.Supersedes, cut.Certificate(rival))
	}
	for _, path := range given.barred {
		member, err := config.ReadPublicMember(path, false)
		if err != nil {
			return nil, err
		}
		request.Barred = append(request.Barred, member.GetPublicKey())
	}
	return request, nil
}

// addSource tells the kinds of source apart by what they hold.
func (app App) addSource(request *validator.Recovery, source storage.Config) error {
	path := source.Location
	if !storage.IsAddress(path) {
		info, err := os.Stat(path)
		_, noSettings := os.Stat(filepath.Join(path, config.ValidatorFile))
		switch {
		case err != nil:
			return err
		case !info.IsDir():
			request.Files = append(request.Files, path)
			return nil
		case noSettings == nil:
			return app.addValidatorFolder(request, path)
		case validator.IsDataFolder(path):
			request.Folders = append(request.Folders, path)
			return nil
		}
	}
	opened, err := storage.Open(source)
	request.Storages = append(request.Storages, opened)
	return err
}

// addValidatorFolder reads none of its keys, which may be lost or somebody else's.
func (app App) addValidatorFolder(request *validator.Recovery, path string) error {
	settings, err := config.LoadValidator(path)
	if err != nil {
		return err
	}
	ours := request.Validators[0]
	if settings.Ledger == ours.Ledger.GetValidators().GetLedger() {
		request.Folders = append(request.Folders, settings.Data)
		return nil
	}
	peer := ours
	peer.Name, peer.Dir = settings.Name, settings.Data
	if peer.Genesis, peer.Ledger, err = settings.Founding(); err != nil {
		return err
	}
	evidence, err := validator.EvidenceIn(peer, ours.Ledger.GetValidators().GetLedger())
	request.Evidence = append(request.Evidence, evidence...)
	return err
}
