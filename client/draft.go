package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	draftFormat  = "zuvaro-draft"
	draftVersion = 1
)

// Draft is a group or an action that firms in separate processes sign in turn. It must be submitted
// within the reference window after its checked height.
type Draft struct {
	chainID types.Hash
	body    *types.BatchBody
	// signatures maps indexes of body.Signers to verified signatures.
	signatures map[int]crypto.Ed25519Signature
}

// DraftRow is a row of a group with the key that will authorize it.
type DraftRow struct {
	Signer   types.Signer
	Transfer types.Transfer
}

type draftFile struct {
	Format  string     `json:"format"`
	Version int        `json:"version"`
	ChainID types.Hash `json:"chain_id"`
	// Body is the canonical batch body in hexadecimal.
	Body       string                          `json:"body"`
	Signatures map[int]crypto.Ed25519Signature `json:"signatures"`
}

// GetSigner returns the identity under which the client signs for firm. Other firms name it in their drafts.
func (c *Client) GetSigner(firm string) (types.Signer, error) {
	if c.firms[firm] == nil {
		return types.Signer{}, fmt.Errorf("the client has no key for firm %q", firm)
	}
	return c.firms[firm].signer, nil
}

// CreateGroupDraft returns an unsigned draft of an atomic group.
func (c *Client) CreateGroupDraft(ctx context.Context, rows []DraftRow) (*Draft, error) {
	body := &types.BatchBody{Kind: types.GroupBatch}
	for _, row := range rows {
		addGroupRow(body, row.Signer, row.Transfer)
	}
	return c.createDraft(ctx, body)
}

// CreateActionDraft returns an unsigned draft of an action. Its reference belongs to the first signer.
func (c *Client) CreateActionDraft(ctx context.Context, reference string, payload []byte, signers []types.Signer) (*Draft, error) {
	return c.createDraft(ctx, &types.BatchBody{Kind: types.ActionBatch, ActionReference: reference, Action: payload, Signers: signers})
}

func (c *Client) createDraft(ctx context.Context, body *types.BatchBody) (*Draft, error) {
	body.CheckedHash = c.chainID // Version 2 admits every valid row.
	draft, err := newDraft(c.chainID, body.Encode())
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	if err := c.fetchCurrentCommit(ctx, c.getEntryQuorum(c.newJointEntry(&jointBatch{body: *draft.body}))); err != nil {
		return nil, err
	}
	if err := c.verifyHeight(ctx, c.chain.saved.getHeight()); err != nil {
		return nil, err
	}
	height := c.chain.getHeight()
	checked, err := c.blocks.selectBlock(ctx, height, height)
	if err != nil {
		return nil, err
	}
	if err := checked.applyTo(draft.body); err != nil {
		return nil, err
	}
	return newDraft(c.chainID, draft.body.Encode())
}

func newDraft(chainID types.Hash, encodedBody []byte) (*Draft, error) {
	body, err := types.DecodeBatchBody(encodedBody)
	if err != nil {
		return nil, fmt.Errorf("draft: %w", err)
	}
	if body.Kind == types.TransferBatch {
		return nil, errors.New("draft is a batch of independent transfers, expected a group or an action")
	}
	return &Draft{chainID: chainID, body: body, signatures: map[int]crypto.Ed25519Signature{}}, checkDistinctReferences(body)
}

// DecodeDraft decodes a draft file and verifies the signatures that it has so far.
func DecodeDraft(data []byte) (*Draft, error) {
	var file draftFile
	if len(data) > 4*types.MaxBatchBytes {
		return nil, fmt.Errorf("draft has %d bytes, the limit is %d", len(data), 4*types.MaxBatchBytes)
	}
	if err := types.DecodeJSONFile(data, &file); err != nil {
		return nil, fmt.Errorf("draft: %w", err)
	}
	if file.Format != draftFormat || file.Version != draftVersion {
		return nil, fmt.Errorf("draft has format %.40q and version %d, expected %q and %d", file.Format, file.Version, draftFormat, draftVersion)
	}
	encodedBody, err := hex.DecodeString(file.Body)
	if err != nil {
		return nil, fmt.Errorf("draft body: %w", err)
	}
	draft, err := newDraft(file.ChainID, encodedBody)
	if err != nil {
		return nil, err
	}
	message := draft.getSigningBytes()
	for index, signature := range file.Signatures {
		if index < 0 || index >= len(draft.body.Signers) || !draft.body.Signers[index].Key.Verify(message, signature) {
			return nil, fmt.Errorf("draft signature %d: %w", index, types.ErrInvalidSignature)
		}
		draft.signatures[index] = signature
	}
	return draft, nil
}

// Encode returns the draft file. It holds no secret, but it does hold the transfers.
func (d *Draft) Encode() []byte {
	return verify.EncodeFile(draftFile{
		Format: draftFormat, Version: draftVersion, ChainID: d.chainID, Body: hex.EncodeToString(d.body.Encode()), Signatures: d.signatures,
	})
}

// GetBody returns what a signer agrees to. Review it before SignDraft, and do not modify it.
func (d *Draft) GetBody() *types.BatchBody { return d.body }

// GetMissingSigners returns the signers that have not signed yet.
func (d *Draft) GetMissingSigners() (signers []types.Signer) {
	for index, signer := range d.body.Signers {
		if _, isSigned := d.signatures[index]; !isSigned {
			signers = append(signers, signer)
		}
	}
	return signers
}

func (d *Draft) getSigningBytes() []byte {
	return types.GetBatchSigningBytes(d.chainID, crypto.HashBytes(d.body.Encode()))
}

// SignDraft adds the signatures of the client's keys and of extraKeys, after checking that the
// references which they authorize are unused up to the draft's checked height, or later.
func (c *Client) SignDraft(ctx context.Context, draft *Draft, extraKeys ...*crypto.Ed25519PrivateKey) error {
	if draft.chainID != c.chainID {
		return fmt.Errorf("draft is for chain %s, the client for chain %s", draft.chainID, c.chainID)
	}
	if err := c.chain.saved.checkDirectory(); err != nil {
		return err
	}
	keys := slices.Clone(extraKeys)
	for _, f := range c.firms {
		keys = append(keys, f.PrivateKey)
	}
	keyBySigner := map[int]*crypto.Ed25519PrivateKey{}
	for index, signer := range draft.body.Signers {
		if keyIndex := slices.IndexFunc(keys, func(key *crypto.Ed25519PrivateKey) bool { return key.GetPublicKey() == signer.Key }); keyIndex >= 0 {
			keyBySigner[index] = keys[keyIndex]
		}
	}
	if len(keyBySigner) == 0 {
		return errors.New("draft names none of the client's keys as a signer")
	}
	if err := c.checkDraftReferences(ctx, draft.body, keyBySigner); err != nil {
		return err
	}
	for index, key := range keyBySigner {
		signature, err := key.TrySign(draft.getSigningBytes())
		if err != nil {
			return err
		}
		draft.signatures[index] = signature
	}
	return nil
}

func (c *Client) checkDraftReferences(ctx context.Context, body *types.BatchBody, keyBySigner map[int]*crypto.Ed25519PrivateKey) error {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	if err := c.verifyHeight(ctx, max(body.CheckedHeight, c.chain.saved.getHeight())); err != nil {
		return fmt.Errorf("verify the draft's checked height %d: %w", body.CheckedHeight, err)
	}
	if err := c.blocks.checkBlock(ctx, checkedBlock{height: body.CheckedHeight, hash: body.CheckedHash}); err != nil {
		return fmt.Errorf("verify the draft's checked block: %w", err)
	}
	for index, ownRow := range c.newJointEntry(&jointBatch{body: *body}).rows {
		signerIndex := 0
		if body.Kind == types.GroupBatch {
			signerIndex = int(body.RowSigners[index])
		}
		if keyBySigner[signerIndex] == nil {
			continue
		}
		if ownRow.firm == nil {
			return fmt.Errorf("reference %q: %w", ownRow.transfer.Reference, errNoIndexAccess)
		}
		if err := ownRow.checkEarlierChains(); err != nil {
			return err
		}
		if _, err := c.checkReferences(ctx, ownRow.firm, []*row{&ownRow}, body.CheckedHeight); err != nil {
			return err
		}
		if ownRow.isUndecided {
			return c.getQuorum(ownRow.firm.Firm).newError(fmt.Errorf("the indexes disagree on reference %q or a row that it posts", ownRow.transfer.Reference))
		}
		if use := ownRow.firstUse; use.Height != 0 {
			results, err := c.newReceiptRequest(ownRow.firm, []*row{&ownRow}).fetchAnswer(ctx, c.pool)
			if err == nil && results[0].HasReceipt() && results[0].GetOutcome().GetReference() != ownRow.transfer.Reference {
				return &ConflictError{Reference: ownRow.transfer.Reference, Field: "reference", First: results[0]}
			}
			return fmt.Errorf("%w: %q at height %d, index %d", ErrReferenceUsed, ownRow.transfer.Reference, use.Height, use.Index)
		}
		if err := ownRow.checkReferenceDamage(); err != nil {
			return err
		}
	}
	return nil
}

// SubmitDraft submits a fully signed draft, and waits for one result for each row, or one for an action.
// Any firm may submit it, also again, which returns the end of an instruction that has one.
// The client cannot sign an expired draft again; it is refused, or
// StatusUnknown for a client without a key of its firms, which cannot exclude an earlier execution.
func (c *Client) SubmitDraft(ctx context.Context, draft *Draft) ([]Result, error) {
	if missing := draft.GetMissingSigners(); len(missing) > 0 || draft.chainID != c.chainID {
		return nil, fmt.Errorf("draft lacks %d of %d signatures, or is for another chain", len(missing), len(draft.body.Signers))
	}
	data, hasOwnSignature := draft.body.Encode(), false
	for index, signer := range draft.body.Signers {
		signature := draft.signatures[index]
		if f := c.findFirm(signer.Firm); f != nil && f.signer == signer && !f.PrivateKey.IsExternal() {
			signature, hasOwnSignature = f.PrivateKey.SignRandomized(draft.getSigningBytes()), true
		}
		data = append(data, signature[:]...)
	}
	batch, err := types.DecodeBatch(data)
	if err != nil {
		return nil, err
	}
	e := c.newJointEntry(&jointBatch{body: batch.BatchBody, signed: batch, hasOwnSignature: hasOwnSignature})
	e.skipsCheck = true // Each firm checked before it signed.
	results, err := waitForResults(ctx, func(done func([]Result)) error { return c.enqueueEntry(ctx, e, done) })
	c.replaceOpenRepeats(ctx, results)
	return results, err
}

// replaceOpenRepeats gives the repeat of a draft its ends, because a node answers a known batch with its first outcomes.
// A row that has paid must not read as open, so one whose end is not known gets StatusUnknown.
func (c *Client) replaceOpenRepeats(ctx context.Context, results []Result) {
	if !slices.ContainsFunc(results, func(result Result) bool { return result.IsRepeat && result.IsOpen() }) {
		return
	}
	err := c.FindEnds(ctx, results)
	for index := 0; index < len(results) && err != nil; index++ {
		if results[index].IsOpen() {
			results[index] = Result{Status: StatusUnknown, Err: fmt.Errorf("get the end of reference %q: %w", results[index].GetOutcome().GetReference(), err)}
		}
	}
}
