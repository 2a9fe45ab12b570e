package evm

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

// Books implements connector.Outside. It reads one final block, and asks each token itself what the port has.
func (c *Connector) Books(ctx context.Context, inquiry connector.Inquiry) (books connector.Books, err error) {
	head, err := c.final.node.Block(ctx, chain.Latest)
	if err != nil {
		return books, err
	}
	books.Reached = time.Unix(int64(head.Timestamp), 0)
	held, final, err := c.holds.find(ctx, c.snapshot)
	if err != nil {
		return books, err
	}
	confirmed, known, err := final.runningTally(ctx, inquiry.Through)
	if err == nil && (inquiry.Thorough || !known) {
		confirmed, final, err = c.recount(ctx, final, inquiry.Through)
		if err == nil {
			held, _, err = c.holds.find(ctx, final.itself)
		}
	}
	if err != nil {
		return books, err
	}
	books.Confirmed, books.Held = confirmed, held
	entries, err := look(ctx, final.View, inquiry.IDs)
	if err != nil {
		return books, err
	}
	books.States = make(map[port.ID]port.State, len(entries))
	for i, id := range inquiry.IDs {
		books.States[id] = entries[i].state
	}
	due, err := Due(ctx, c.config.Latest())
	if err != nil {
		return books, err
	}
	if !due.IsZero() {
		books.Notes = []string{"the port's authority has announced a change, which is due at " + due.Format(time.RFC3339)}
	}
	err = c.reviewTokens(ctx, final.View, &books, inquiry.Thorough)
	return books, err
}

// Tokens returns the tokens that a port's contract allows.
func Tokens(ctx context.Context, at chain.View) ([]Token, error) {
	output, err := at.Call(ctx, "allowed()")
	if err != nil {
		return nil, err
	}
	names, err := output.List(0)
	list := make([]Token, len(names))
	for i, name := range names {
		words, err := at.Words(ctx, 4, "tokens(bytes16)", name)
		if err != nil {
			return nil, err
		}
		list[i] = tokenOf(name, words)
	}
	return list, err
}

// tokenOf takes the fields of TokenPort.sol's Token.
func tokenOf(name chain.Word, fields []chain.Word) Token {
	return Token{
		Name: tokens.Name(name[:]), Address: fields[0].Address(),
		Unique: fields[1].Uint64() == 1, Zeros: int(fields[2].Uint64()), Retired: fields[3].Uint64() == 1,
	}
}

// reviewTokens adds what is wrong with each token. One that is retired or does not answer is left out, so that a broken token
// neither keeps the others stopped nor hides what is wrong with them. The vault pays in no token that is left out.
func (c *Connector) reviewTokens(ctx context.Context, final chain.View, books *connector.Books, thorough bool) error {
	list, err := Tokens(ctx, final)
	if err != nil {
		return err
	}
	terms, escrows := map[port.ID]tokens.Terms{}, map[tokens.Name][]*big.Int{}
	for _, hold := range books.Held {
		t, err := tokens.ParseTerms(hold.Terms)
		if err != nil {
			return fmt.Errorf("hold %s: %w", hold.ID, err)
		}
		terms[hold.ID] = t
		if t.Act != tokens.ActWithdraw {
			escrows[t.Token] = append(escrows[t.Token], t.Value.Int())
		}
	}
	for _, token := range list {
		review := tokenReview{Token: token, final: final, escrows: escrows[token.Name]}
		err := review.run(ctx, c.config.Supply, thorough)
		if err != nil {
			return fmt.Errorf("token %s: %w", token.Name, err)
		}
		if token.Retired || review.silence != nil {
			books.LeftOut = append(books.LeftOut, token.Name.String())
		}
		if review.silence != nil {
			unanswered := fmt.Sprintf("%s cannot be audited: %v", token.Name, review.silence)
			if thorough {
				review.problems = append(review.problems, unanswered)
			} else {
				books.Notes = append(books.Notes, unanswered)
			}
		}
		if !token.Retired {
			books.Problems = append(books.Problems, review.problems...)
			continue
		}
		all := len(books.Held)
		books.Held = slices.DeleteFunc(books.Held, func(h connector.Hold) bool { return terms[h.ID].Token == token.Name })
		review.find("%s is retired, and has %d open holds", token.Name, all-len(books.Held))
		books.Notes = append(books.Notes, review.problems...)
	}
	return nil
}

// tokenReview compares one token's own books with the port's.
type tokenReview struct {
	Token
	final chain.View
	// escrows are the amounts, or the ids, that open holds have taken.
	escrows  []*big.Int
	problems []string
	// silence is how the token has failed to answer, although the node has.
	silence error
}

// ask returns the token's answer to a question that the port's contract puts to it.
func (r *tokenReview) ask(ctx context.Context, signature string, args ...any) (_ chain.Word, answered bool, _ error) {
	answer, err := r.final.Word(ctx, signature, append([]any{chain.Left(r.Name[:])}, args...)...)
	if chain.Failed(err) {
		r.silence = err
		return answer, false, nil
	}
	return answer, err == nil, err
}

func (r *tokenReview) find(format string, args ...any) {
	r.problems = append(r.problems, fmt.Sprintf(format, args...))
}

func (r *tokenReview) run(ctx context.Context, supply Supply, thorough bool) error {
	if r.Unique {
		return r.owners(ctx)
	}
	if err := r.balance(ctx); err != nil || supply == nil {
		return err
	}
	return r.backing(ctx, supply, thorough)
}

func (r *tokenReview) owners(ctx context.Context) error {
	for _, id := range r.escrows {
		owner, answered, err := r.ask(ctx, "ownerOf(bytes16,uint256)", id)
		if !answered {
			return err
		}
		if owner.Address() != r.final.Contract {
			r.find("%s number %d is on hold, but the port does not have it", r.Name, id)
		}
	}
	return nil
}

func (r *tokenReview) balance(ctx context.Context) error {
	v, err := r.vault(ctx, r.final.At)
	if err != nil {
		return err
	}
	owed := new(big.Int).Sub(v.deposited, v.withdrawn)
	for _, amount := range r.escrows {
		owed.Add(owed, amount)
	}
	balance, answered, err := r.ask(ctx, "holding(bytes16)")
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(r.Zeros)), nil)
	// Anyone can send the port more.
	if has := new(big.Int).Quo(balance.Int(), unit); answered && has.Cmp(owed) < 0 {
		r.find("the port's holds and vault come to %d %s, but it has only %d", owed, r.Name, has)
	}
	return err
}

// backing compares the ledger's supply with the vault. Deposits and withdrawals go on meanwhile, so it reads the chain before and
// after. What the chain had confirmed before is in the supply, and whatever is in the supply has been held by the time after.
func (r *tokenReview) backing(ctx context.Context, supplyOf Supply, thorough bool) error {
	before, err := r.vault(ctx, r.final.At)
	if err != nil {
		return err
	}
	supply, err := supplyOf(ctx, r.Name.String())
	if err != nil {
		return err
	}
	after, err := r.vault(ctx, chain.Latest)
	if err != nil {
		return err
	}
	most, least := new(big.Int).Add(after.deposited, after.arriving), new(big.Int).Sub(before.deposited, after.withdrawn)
	most.Sub(most, before.withdrawn)
	least.Sub(least, after.leaving)
	if most.Cmp(big.NewInt(supply)) < 0 {
		r.find("the ledger's balances come to %d %s, but the vault backs only %d", supply, r.Name, most)
	}
	// A surplus endangers no deal, so it is no reason for running witnesses to stop the port.
	if thorough && least.Cmp(big.NewInt(supply)) > 0 {
		r.find("the vault has %d %s, but the ledger's balances come to only %d", least, r.Name, supply)
	}
	return nil
}

// vault is TokenPort.sol's.
type vault struct{ deposited, withdrawn, arriving, leaving *big.Int }

func (r *tokenReview) vault(ctx context.Context, at chain.At) (vault, error) {
	view := r.final
	view.At = at
	words, err := view.Words(ctx, 4, "vaults(bytes16)", chain.Left(r.Name[:]))
	if err != nil {
		return vault{}, err
	}
	return vault{words[0].Int(), words[1].Int(), words[2].Int(), words[3].Int()}, nil
}
