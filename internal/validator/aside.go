package validator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

const (
	// asideFile has the time until which the operator wants the validator not to lead. Maintenance often takes several restarts.
	asideFile = "aside-until"
	asidePath = "/aside"
	// asideHeader tells an answer from that of an earlier release, which takes every request to be for a backup.
	asideHeader = "Calltree-Aside"

	// LongestAside is how long an operator can keep a validator from leading with one order.
	LongestAside = 366 * 24 * time.Hour
	// stepDownPatience is how long an order waits for another leader, which may take a few timeouts.
	stepDownPatience = 10 * time.Second
	// answerPatience is how long the operator waits for a validator, which answers by then even if it still leads.
	answerPatience = stepDownPatience + 10*time.Second
	// A leader that is being stopped waits so long to hand over, and then so long to answer the requests that it has taken.
	handOverPatience, drainPatience = 2 * time.Second, time.Second
	leadPollEvery                   = 5 * time.Millisecond
)

// aside is the operator's order not to lead.
type aside struct {
	mu    sync.Mutex
	until time.Time
	ends  *time.Timer
}

// SteppedDown is a validator's answer to an order not to lead.
type SteppedDown struct {
	// Led says that it led when it was given the order. Leader is the name of the validator that leads now.
	Led    bool      `json:"led"`
	Leader string    `json:"leader"`
	Until  time.Time `json:"until,omitzero"`
}

func (n *node) recallAside() {
	text, err := os.ReadFile(n.folder.path(asideFile))
	if err == nil {
		n.aside.until, err = time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("the order not to lead cannot be read, so this validator may lead", "file", asideFile, "error", err)
	}
}

func (n *node) asideFor() time.Duration {
	n.aside.mu.Lock()
	defer n.aside.mu.Unlock()
	return max(time.Until(n.aside.until), 0)
}

// followAside tells the driver what the order now calls for, and does so again when the order ends.
func (n *node) followAside() {
	a := &n.aside
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ends != nil {
		a.ends.Stop()
	}
	r, left := n.current.Load(), time.Until(a.until)
	if r == nil {
		return
	}
	r.driver.StandAside(left > 0)
	if left > 0 {
		a.ends = time.AfterFunc(left, n.followAside)
	}
}

func (n *node) standAside(until time.Time) {
	n.aside.mu.Lock()
	n.aside.until = until
	n.aside.mu.Unlock()
	n.followAside()
}

func (n *node) serveAside(w http.ResponseWriter, request *http.Request) {
	w.Header().Set(asideHeader, "1")
	lasting, err := time.ParseDuration(request.FormValue("for"))
	var done SteppedDown
	if err == nil {
		done, err = n.stepDown(request.Context(), lasting)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	_ = json.NewEncoder(w).Encode(done) // Only the asker can make this fail.
}

func (n *node) stepDown(ctx context.Context, lasting time.Duration) (done SteppedDown, _ error) {
	until := time.Now().Add(lasting).UTC()
	if err := renameio.WriteFile(n.folder.path(asideFile), until.AppendFormat(nil, time.RFC3339Nano), 0o600); err != nil {
		return done, fmt.Errorf("it cannot keep the order: %w", err)
	}
	n.Log.Info("the operator has said how long this validator should keep from leading", "for", lasting.String())
	r := n.current.Load()
	done.Led = r != nil && r.driver.Leads()
	n.standAside(until)
	if lasting > 0 {
		done.Until = until
	}
	if r == nil || !r.driver.CaughtUp() {
		return done, nil
	}
	if lasting > 0 && !poll(ctx, stepDownPatience, func() bool { return !r.driver.Leads() }) {
		return done, errors.New("it still leads, because no other validator is ready and willing to: " +
			"see `calltree health`. The order stands, and it hands over as soon as it can")
	}
	if seats, leader := r.driver.View().Validators.GetValidators(), r.driver.Leader(); leader < len(seats) {
		done.Leader = seats[leader].GetName()
	}
	return done, nil
}

// handOver is called when the validator has been told to stop, while all its parts still run. If the ledger cannot plan a
// change of leader, the others make one as quickly when they see its links break.
func (n *node) handOver() {
	r := n.current.Load()
	if r == nil || !r.driver.Leads() || !r.driver.Plans() {
		return
	}
	n.standAside(time.Now().Add(time.Hour))
	stuck := func() bool { return r.driver.Lead().Heirless }
	poll(r.ctx, handOverPatience, func() bool { return !r.driver.Leads() || stuck() })
	if r.driver.Leads() {
		return
	}
	height := r.driver.View().Height
	poll(r.ctx, drainPatience, func() bool { return r.driver.View().Height > height && !n.api.OwesAnswers() || stuck() })
}

// poll reports whether something comes to hold within a time.
func poll(ctx context.Context, within time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for !holds() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(leadPollEvery):
		}
	}
	return true
}

// StepDown orders the validator that runs on a data folder not to lead for a time, and returns once it does not. The order
// replaces any earlier one, so a time of zero lets it lead again.
func StepDown(ctx context.Context, dir string, lasting time.Duration) (done SteppedDown, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	request, err := operatorRequest(ctx, dir, http.MethodPost, fmt.Sprintf("%s?for=%dms", asidePath, lasting.Milliseconds()))
	var response *http.Response
	if err == nil {
		response, err = http.DefaultClient.Do(request)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED):
		return done, fmt.Errorf("no validator runs on %s: give the order on its machine, while it runs", dir)
	case errors.Is(err, context.DeadlineExceeded):
		return done, fmt.Errorf("the validator on %s does not answer, so it may be paused or stuck. It may yet take the order", dir)
	case err != nil:
		return done, fmt.Errorf("asking the validator that runs on %s: %w", dir, err)
	}
	defer response.Body.Close()
	switch {
	case response.Header.Get(asideHeader) == "":
		return done, fmt.Errorf("the validator on %s runs an earlier release, which takes no such order: upgrade it", dir)
	case response.StatusCode != http.StatusOK:
		why, _ := io.ReadAll(io.LimitReader(response.Body, 500))
		return done, errors.New(string(bytes.TrimSpace(why)))
	}
	err = json.NewDecoder(response.Body).Decode(&done)
	return done, err
}
