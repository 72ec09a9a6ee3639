package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// nodeFaults is how a fakeNode misbehaves.
type nodeFaults struct {
	// isPaused answers nothing, not even on open streams.
	isPaused bool
	// roundTrip delays every request.
	roundTrip time.Duration
	// submitTimeout, if set, ends each submission with outcome_unknown.
	submitTimeout time.Duration
	// processingTimeMs is what the node claims for each submission.
	processingTimeMs uint32
	// lagHeights keeps the node that many blocks behind the chain.
	lagHeights int
	// frozenHeight, if set, cuts the node off at that height.
	frozenHeight types.Height
	// failsReadBarrier makes the node admit that it may be behind, as an honest one that is cut off does.
	failsReadBarrier bool
	// dropsBatches admits batches and forwards none; hidesReceipts forwards them and never answers.
	dropsBatches, hidesReceipts bool
	falsifiesStatuses           bool
	// refusal answers every batch; if forwardsRefused is set, the node forwards it all the same.
	refusal         *zuvarov1.Error
	forwardsRefused bool
	// refusedFirm, if set, limits refusal to that firm's batches.
	refusedFirm *types.FirmID
	// refusedReference, if set, limits refusal to the batches that have it.
	refusedReference string
	// windowWork, if set, is the window of every firm.
	windowWork uint64
	// maxBodyBytes, if set, is the limit of a proxy before the node.
	maxBodyBytes int64
	// firstIndexedHeight, if set, leaves a gap at the start of the index.
	firstIndexedHeight uint64
	// convictedFirms is in the node's status.
	convictedFirms []string
	// hidesUses calls every reference unused.
	hidesUses bool
	// inventsUses refuses every unchecked batch for a used reference, and omitsCheckedIndexes never says that it has checked one.
	inventsUses, omitsCheckedIndexes bool
	// checkDelay precedes each reference check. checkError fails it, and rewriteCheck changes its answer.
	checkDelay   time.Duration
	checkError   zuvarov1.ErrorCode
	rewriteCheck func(*zuvarov1.CheckReferencesResponse)
	// A check of more than maxConfirmedCount references, if that is set, names unconfirmedUse for each.
	maxConfirmedCount int
	unconfirmedUse    types.Position
	// lookupError fails each GetTransfer.
	lookupError zuvarov1.ErrorCode
	// checkReceiptRequest, if set, precedes each GetReceipts. Its error is the answer.
	checkReceiptRequest func(*zuvarov1.GetReceiptsRequest) error
	// receiptTransferTime is how long the body of each GetReceipts response takes.
	receiptTransferTime time.Duration
	// forgedStatus, if set, drops each batch and answers with a block that has a copy of its rows with that status.
	// With forwardsRefused, the batch commits first.
	forgedStatus types.Status
	// hidesEnds calls every instruction open, and failsFeed has pruned every block of the feed.
	hidesEnds, failsFeed bool
	// lacksFindEnds is as release 0.4.0.
	lacksFindEnds bool
	// listsHeightAsAsset makes the list of assets differ at every height, and withholdsAssets never answers with it.
	listsHeightAsAsset, withholdsAssets bool
	// onFindEnds, if set, precedes each FindEnds.
	onFindEnds func(context.Context)
	// onEpochPage, if set, precedes each page of epoch proofs.
	onEpochPage func(context.Context)
	// evidence, if set, is what the node lists, exports, and finds in a submission.
	evidence []*zuvarov1.EvidenceCase
	// listEvidence, if set, gives the answer to each ListEvidence.
	listEvidence func(context.Context) []*zuvarov1.EvidenceCase
	// hidesHistory fails every GetHistoryProofs.
	hidesHistory bool
	// disguise, if set, gives the commits of its last two heights.
	disguise *proofchain.Chain
	// branch replaces the chain in ChainService.
	branch *proofchain.Chain
}

func (f *nodeFaults) refusesBatch(batch *types.Batch) bool {
	return f.refusal != nil && (f.refusedFirm == nil || *f.refusedFirm == batch.Signers[0].Firm) &&
		(f.refusedReference == "" || slices.ContainsFunc(batch.Transfers, func(row types.Transfer) bool { return row.Reference == f.refusedReference }))
}

func (f *nodeFaults) listWindows() (windows []*zuvarov1.FirmWindow) {
	for firm := uint32(0); firm < proofchain.FirmCount && f.windowWork > 0; firm++ {
		windows = append(windows, &zuvarov1.FirmWindow{FirmId: firm, LimitWork: f.windowWork})
	}
	return windows
}

// fakeNode serves the API of a fakeChain over unencrypted HTTP/2.
type fakeNode struct {
	zuvarov1connect.UnimplementedLedgerServiceHandler
	zuvarov1connect.UnimplementedChainServiceHandler
	zuvarov1connect.UnimplementedEvidenceServiceHandler
	zuvarov1connect.UnimplementedGovernanceServiceHandler
	zuvarov1connect.UnimplementedQueryServiceHandler
	*fakeChain
	server                                  *httptest.Server
	faults                                  atomic.Pointer[nodeFaults]
	checkCount, submissionCount, proofCount atomic.Int64
	epochPageCount, endReferenceCount       atomic.Int64
	isKilled                                atomic.Bool
	checkedBatchCount, uncheckedBatchCount  atomic.Int64
	// withheldBatches were refused because of inventsUses. They require the chain's mutex.
	withheldBatches []*types.Batch
}

func newFakeNode(t testing.TB, chain *fakeChain) *fakeNode {
	n := newUnstartedNode(t, chain)
	n.server.Start()
	return n
}

func newUnstartedNode(t testing.TB, chain *fakeChain) *fakeNode {
	n, mux := &fakeNode{fakeChain: chain}, http.NewServeMux()
	n.faults.Store(new(nodeFaults))
	mux.Handle(zuvarov1connect.NewLedgerServiceHandler(n))
	mux.Handle(zuvarov1connect.NewQueryServiceHandler(n))
	mux.Handle(zuvarov1connect.NewChainServiceHandler(n))
	mux.Handle(zuvarov1connect.NewEvidenceServiceHandler(n))
	mux.Handle(zuvarov1connect.NewGovernanceServiceHandler(n))
	n.server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for n.faults.Load().isPaused && request.Context().Err() == nil {
			time.Sleep(fakeBlockInterval)
		}
		time.Sleep(n.faults.Load().roundTrip)
		if limit := n.faults.Load().maxBodyBytes; limit > 0 && request.ContentLength > limit {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		if duration := n.faults.Load().receiptTransferTime; duration > 0 && request.URL.Path == zuvarov1connect.LedgerServiceGetReceiptsProcedure {
			writer = slowWriter{ResponseWriter: writer, duration: duration}
		}
		mux.ServeHTTP(writer, request)
	}))
	n.server.Config.Protocols = new(http.Protocols)
	n.server.Config.Protocols.SetUnencryptedHTTP2(true)
	n.server.Config.ConnState = func(connection net.Conn, _ http.ConnState) {
		if n.isKilled.Load() {
			_ = connection.Close()
		}
	}
	t.Cleanup(func() { _, _ = n.server.Config.Close(), n.server.Listener.Close() })
	return n
}

// kill resets every connection, but keeps the port bound: a node of a parallel test could otherwise get it and answer.
func (n *fakeNode) kill() {
	n.isKilled.Store(true)
	n.server.CloseClientConnections()
}

// getView returns the chain as the node sees it.
func (n *fakeNode) getView() (view *proofchain.Chain) {
	faults := n.faults.Load()
	n.update(func() { view = n.chain.Clone() })
	if faults.branch != nil {
		return faults.branch
	}
	view.Blocks = view.Blocks[:max(len(view.Blocks)-faults.lagHeights, 1)]
	if faults.frozenHeight > 0 {
		view.Blocks = view.Blocks[:faults.frozenHeight]
	}
	return view
}

func newCallError(code zuvarov1.ErrorCode) error {
	err := connect.NewError(connect.CodeFailedPrecondition, errors.New(code.String()))
	detail, _ := connect.NewErrorDetail(&zuvarov1.Error{Code: code})
	err.AddDetail(detail)
	return err
}

func newPosition(position types.Position) *zuvarov1.Position {
	return &zuvarov1.Position{Height: uint64(position.Height), Index: position.Index}
}

func newConfirmedBlock(block *proofchain.Block) *zuvarov1.ConfirmedBlock {
	return &zuvarov1.ConfirmedBlock{Height: uint64(block.GetHeight()), Confirmation: block.AppendTo(nil), OutcomeCount: uint32(len(block.Outcomes))}
}

func proveRange(block *proofchain.Block, first uint32, count int) (proof []byte) {
	for _, hash := range block.Tree.ProveRange(int(first), count) {
		proof = append(proof, hash[:]...)
	}
	return proof
}

func (n *fakeNode) SubmitBatches(ctx context.Context, request *connect.Request[zuvarov1.SubmitBatchesRequest], stream *connect.ServerStream[zuvarov1.SubmitBatchesResponse]) error {
	if request.Msg.GetIsWatchOnly() {
		return n.watchBatches(ctx, request.Msg.GetBatches(), stream)
	}
	n.submissionCount.Add(1)
	faults, response := n.faults.Load(), new(zuvarov1.SubmitBatchesResponse)
	pending := map[uint32]*types.Batch{}
	for index, data := range request.Msg.GetBatches() {
		batch, err := types.DecodeBatch(data)
		if err != nil || types.VerifySignatures(n.chain.ID, []*types.Batch{batch}) != nil {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_INVALID_SIGNATURE)
		}
		isRefused := faults.refusesBatch(batch)
		if request.Msg.GetCheckedRule() == types.ReferenceRule {
			n.checkedBatchCount.Add(1)
		}
		if request.Msg.GetRequiresLocalCheck() {
			if code := n.checkLocally(batch); code != 0 {
				response.Results = append(response.Results, &zuvarov1.BatchResult{BatchIndex: uint32(index), Error: &zuvarov1.Error{Code: code}})
				continue
			}
			if !isRefused && !faults.omitsCheckedIndexes {
				response.CheckedBatchIndexes = append(response.CheckedBatchIndexes, uint32(index))
			}
		}
		if faults.forgedStatus != 0 {
			if faults.forwardsRefused {
				n.update(func() {
					n.pool = append(n.pool, batch)
					n.commitBlock()
				})
			}
			pending[uint32(index)] = n.commitForgedCopy(batch, faults.forgedStatus)
			continue
		}
		if isRefused {
			response.Results = append(response.Results, &zuvarov1.BatchResult{BatchIndex: uint32(index), Error: faults.refusal})
		} else {
			pending[uint32(index)] = batch
		}
		if (!isRefused || faults.forwardsRefused) && !faults.dropsBatches && faults.frozenHeight == 0 {
			n.update(func() { n.pool = append(n.pool, batch) })
		}
	}
	response.Windows, response.ProcessingTimeMs = faults.listWindows(), faults.processingTimeMs
	return n.sendResults(ctx, response, pending, stream)
}

func (n *fakeNode) watchBatches(ctx context.Context, batches [][]byte, stream *connect.ServerStream[zuvarov1.SubmitBatchesResponse]) error {
	pending := map[uint32]*types.Batch{}
	for index, data := range batches {
		pending[uint32(index)] = chaintest.Must(types.DecodeBatch(data))
		n.watchedReferences.Store(pending[uint32(index)].GetRowReference(0), true)
	}
	return n.sendResults(ctx, new(zuvarov1.SubmitBatchesResponse), pending, stream)
}

// sendResults sends response, and then the results of pending.
func (n *fakeNode) sendResults(ctx context.Context, response *zuvarov1.SubmitBatchesResponse, pending map[uint32]*types.Batch,
	stream *connect.ServerStream[zuvarov1.SubmitBatchesResponse],
) error {
	err := stream.Send(response)
	for startTime := time.Now(); err == nil && len(pending) > 0 && ctx.Err() == nil; time.Sleep(fakeBlockInterval / 4) {
		if timeout := n.faults.Load().submitTimeout; timeout > 0 && time.Since(startTime) > timeout {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
		}
		if faults := n.faults.Load(); !faults.isPaused && !faults.hidesReceipts {
			if response = n.takeResults(pending); len(response.GetResults()) > 0 {
				err = stream.Send(response)
			}
		}
	}
	return err
}

// checkLocally returns the code with which requires_local_check refuses batch, or 0.
func (n *fakeNode) checkLocally(batch *types.Batch) (code zuvarov1.ErrorCode) {
	n.uncheckedBatchCount.Add(1)
	faults := n.faults.Load()
	if time.Sleep(faults.checkDelay); faults.checkError != 0 || faults.firstIndexedHeight > 1 || n.getView().GetHeight() < batch.CheckedHeight {
		return zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND
	}
	n.update(func() {
		for _, leaf := range getLeaves(batch) {
			if uses := n.uses[getReferenceKey(leaf)]; len(uses) > 0 && uses[0].Height <= batch.CheckedHeight && !faults.hidesUses {
				code = zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED
			}
		}
	})
	if faults.inventsUses {
		n.update(func() { n.withheldBatches = append(n.withheldBatches, batch) })
		return zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED
	}
	return code
}

func (n *fakeNode) takeResults(pending map[uint32]*types.Batch) *zuvarov1.SubmitBatchesResponse {
	view, response := n.getView(), new(zuvarov1.SubmitBatchesResponse)
	for index, batch := range pending {
		var position types.Position
		n.update(func() { position = n.positions[batch.ID] })
		result := &zuvarov1.BatchResult{BatchIndex: index}
		switch {
		case position.Height > 0 && position.Height <= view.GetHeight():
			block, rowCount := view.Blocks[position.Height-1], len(getLeaves(batch))
			response.Blocks = append(response.Blocks, newConfirmedBlock(block))
			result.Outcomes = &zuvarov1.BatchOutcomes{FirstPosition: newPosition(position), Proof: proveRange(block, position.Index, rowCount)}
			for _, leaf := range block.Outcomes[position.Index:][:rowCount] {
				if n.faults.Load().falsifiesStatuses {
					leaf.Status = types.StatusSettled
				}
				result.Outcomes.Statuses, result.Outcomes.Salts = append(result.Outcomes.Statuses, byte(leaf.Status)), append(result.Outcomes.Salts, leaf.Salt[:]...)
			}
		case view.GetHeight() >= batch.CheckedHeight+types.Height(view.Genesis.Parameters.ReferenceWindow):
			result.Error = &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED}
		default:
			continue
		}
		response.Results = append(response.Results, result)
		delete(pending, index)
	}
	return response
}

func (n *fakeNode) CheckReferences(_ context.Context, request *connect.Request[zuvarov1.CheckReferencesRequest]) (*connect.Response[zuvarov1.CheckReferencesResponse], error) {
	n.checkCount.Add(1)
	faults := n.faults.Load()
	if time.Sleep(faults.checkDelay); faults.checkError != 0 {
		return nil, newCallError(faults.checkError)
	}
	if len(request.Msg.GetReferences()) > zuvarov1.MaxReferences {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
	}
	view := n.getView()
	firm, _ := view.Genesis.FindFirm(request.Msg.GetFirm())
	tokens, _ := credential.ParseHeader(request.Header().Get("Authorization"))
	if !slices.ContainsFunc(tokens, func(token string) bool {
		claims, key, err := credential.VerifyToken(token)
		return err == nil && key == proofchain.GetFirmKey(firm).GetPublicKey() && claims.Audience == n.server.Listener.Addr().String()
	}) {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	}
	covered := &zuvarov1.HeightRange{FirstHeight: max(n.faults.Load().firstIndexedHeight, 1), LastHeight: uint64(view.GetHeight())}
	response := &zuvarov1.CheckReferencesResponse{CoveredRange: covered, ReferenceRule: types.ReferenceRule, Protocol: uint32(types.Protocol3), ComparesPayeeTerms: true}
	if n.faults.Load().hidesUses {
		return connect.NewResponse(response), nil
	}
	n.update(func() {
		for index, reference := range request.Msg.GetReferences() {
			if uses := n.uses[referenceKey{firm, reference}]; len(uses) > 0 && uint64(uses[0].Height) >= covered.GetFirstHeight() && uses[0].Height <= view.GetHeight() {
				response.UsedReferences = append(response.UsedReferences, &zuvarov1.UsedReference{ReferenceIndex: uint32(index), Position: newPosition(uses[0])})
			}
		}
	})
	if count := len(request.Msg.GetReferences()); faults.maxConfirmedCount > 0 && count > faults.maxConfirmedCount {
		for index := range uint32(count) {
			response.UsedReferences = append(response.UsedReferences, &zuvarov1.UsedReference{ReferenceIndex: index, Position: newPosition(faults.unconfirmedUse), IsUnconfirmed: true})
		}
	}
	if faults.rewriteCheck != nil {
		faults.rewriteCheck(response)
	}
	return connect.NewResponse(response), nil
}

func (n *fakeNode) GetReceipts(_ context.Context, request *connect.Request[zuvarov1.GetReceiptsRequest]) (*connect.Response[zuvarov1.GetReceiptsResponse], error) {
	if check := n.faults.Load().checkReceiptRequest; check != nil {
		if err := check(request.Msg); err != nil {
			return nil, err
		}
	}
	view, response := n.getView(), new(zuvarov1.GetReceiptsResponse)
	for _, position := range request.Msg.GetPositions() {
		if types.Height(position.GetHeight()) > view.GetHeight() {
			return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
		}
		block := view.Blocks[position.GetHeight()-1]
		if int(position.GetIndex()) >= len(block.Outcomes) {
			return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND)
		}
		response.Blocks = append(response.Blocks, newConfirmedBlock(block))
		response.Proofs = append(response.Proofs, &zuvarov1.OutcomeProof{
			Position: position, Outcome: block.Outcomes[position.GetIndex()].AppendTo(nil), Proof: proveRange(block, position.GetIndex(), 1),
		})
	}
	if request.Msg.GetIsCompact() && view.Genesis.GetContextVersion() >= types.ContextVersion4 {
		response = &zuvarov1.GetReceiptsResponse{Subsets: joinProofs(view, response.GetProofs())}
	}
	return connect.NewResponse(response), nil
}

// joinProofs takes proofs by ascending position.
func joinProofs(view *proofchain.Chain, proofs []*zuvarov1.OutcomeProof) (subsets []*zuvarov1.OutcomeSubset) {
	for len(proofs) > 0 {
		block := view.Blocks[proofs[0].GetPosition().GetHeight()-1]
		subset, indexes, nodes := &zuvarov1.OutcomeSubset{Block: newConfirmedBlock(block)}, []int(nil), map[[2]int][]byte{}
		for ; len(proofs) > 0 && proofs[0].GetPosition().GetHeight() == subset.GetBlock().GetHeight(); proofs = proofs[1:] {
			if index, path := proofs[0].GetPosition().GetIndex(), proofs[0].GetProof(); !slices.Contains(subset.GetIndexes(), index) {
				subset.Indexes, subset.Outcomes, indexes = append(subset.Indexes, index), append(subset.Outcomes, proofs[0].GetOutcome()), append(indexes, int(index))
				crypto.ProveMerkleRange(int(index), 1, len(block.Outcomes), func(depth, index int) (_ types.Hash) {
					nodes[[2]int{depth, index}], path = path[:crypto.HashSize], path[crypto.HashSize:]
					return
				})
			}
		}
		crypto.ProveMerkleSubset(indexes, len(block.Outcomes), func(depth, index int) (_ types.Hash) {
			subset.Proof = append(subset.Proof, nodes[[2]int{depth, index}]...)
			return
		})
		subsets = append(subsets, subset)
	}
	return subsets
}

// GetAccount knows account 1, whose balance is the node's height.
func (n *fakeNode) GetAccount(_ context.Context, request *connect.Request[zuvarov1.GetAccountRequest]) (*connect.Response[zuvarov1.GetAccountResponse], error) {
	if request.Msg.GetId() != 1 {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND)
	}
	height := uint64(n.getView().GetHeight())
	return connect.NewResponse(&zuvarov1.GetAccountResponse{Height: height, Account: &zuvarov1.Account{Id: 1, Asset: "USD", Decimals: 2, BalanceMinorUnits: height}}), nil
}

func (n *fakeNode) GetTransfer(ctx context.Context, request *connect.Request[zuvarov1.GetTransferRequest]) (*connect.Response[zuvarov1.GetTransferResponse], error) {
	if code := n.faults.Load().lookupError; code != 0 {
		return nil, newCallError(code)
	}
	firm, _ := n.getView().Genesis.FindFirm(request.Msg.GetFirm())
	var uses []types.Position
	key := referenceKey{firm, request.Msg.GetReference()}
	if n.update(func() { uses = slices.Concat(n.getResolutions(key), n.uses[key]) }); len(uses) == 0 {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND)
	}
	receipts, err := n.GetReceipts(ctx, connect.NewRequest(&zuvarov1.GetReceiptsRequest{Positions: []*zuvarov1.Position{newPosition(uses[0])}}))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zuvarov1.GetTransferResponse{Block: receipts.Msg.GetBlocks()[0], Proof: receipts.Msg.GetProofs()[0]}), nil
}

func (n *fakeNode) ListAssets(ctx context.Context, _ *connect.Request[zuvarov1.ListAssetsRequest]) (*connect.Response[zuvarov1.ListAssetsResponse], error) {
	if n.faults.Load().withholdsAssets {
		<-ctx.Done()
	}
	if n.faults.Load().failsReadBarrier {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
	}
	response := &zuvarov1.ListAssetsResponse{Height: uint64(len(n.getView().Blocks))}
	if n.faults.Load().listsHeightAsAsset {
		response.Assets = []*zuvarov1.Asset{{Code: fmt.Sprint("A", response.GetHeight())}}
	}
	return connect.NewResponse(response), nil
}

func (n *fakeNode) GetStatus(context.Context, *connect.Request[zuvarov1.GetStatusRequest]) (*connect.Response[zuvarov1.GetStatusResponse], error) {
	view := n.getView()
	var firms []string
	for _, firm := range view.Genesis.Firms {
		firms = append(firms, firm.Name)
	}
	return connect.NewResponse(&zuvarov1.GetStatusResponse{
		ChainId: view.ID.String(), Height: uint64(view.GetHeight()), IsReady: true, IndexedFirms: firms, ConvictedFirms: n.faults.Load().convictedFirms,
	}), nil
}

func (n *fakeNode) GetCommit(_ context.Context, request *connect.Request[zuvarov1.GetCommitRequest]) (*connect.Response[zuvarov1.GetCommitResponse], error) {
	view, height := n.getView(), types.Height(request.Msg.GetHeight())
	if height > view.GetHeight() {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
	}
	if height == 0 {
		height = view.GetHeight()
	}
	if disguise := n.faults.Load().disguise; disguise != nil && height <= disguise.GetHeight() && height+1 >= disguise.GetHeight() {
		view = disguise
	}
	return connect.NewResponse(&zuvarov1.GetCommitResponse{Commit: view.Blocks[height-1].CommitProof.AppendTo(nil)}), nil
}

// ListEpochProofs returns pages of two.
func (n *fakeNode) ListEpochProofs(ctx context.Context, request *connect.Request[zuvarov1.ListEpochProofsRequest]) (*connect.Response[zuvarov1.ListEpochProofsResponse], error) {
	if n.epochPageCount.Add(1); n.faults.Load().onEpochPage != nil {
		n.faults.Load().onEpochPage(ctx)
	}
	response := new(zuvarov1.ListEpochProofsResponse)
	for index, proof := range n.getView().EpochProofs {
		if uint64(index) >= request.Msg.GetOffset() && len(response.GetEpochProofs()) < 2 {
			response.EpochProofs = append(response.EpochProofs, proof.AppendTo(nil))
		}
	}
	return connect.NewResponse(response), nil
}

func (n *fakeNode) SubmitEvidence(_ context.Context, request *connect.Request[zuvarov1.SubmitEvidenceRequest]) (*connect.Response[zuvarov1.SubmitEvidenceResponse], error) {
	n.proofCount.Add(int64(len(request.Msg.GetProofFiles())))
	return connect.NewResponse(&zuvarov1.SubmitEvidenceResponse{Cases: n.faults.Load().evidence}), nil
}
