package scenario

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Each faulty validator offends in two classes at floodHeightCount heights. For each offense and round
// there is a family of signed statements with different values and signer sets, and any ordered pair
// of them with different values is a proof. That is 24 families of about 49,000 pairs.
const (
	floodHeightCount = 3
	floodRoundCount  = 4
	floodFamilyCount = 2 * floodHeightCount * floodRoundCount
	floodFamilySize  = 256
	floodValueCount  = 4
	// floodSignerShare is the chance that a faulty validator is among the signers of one statement.
	floodSignerShare = 0.8
	// floodMessageSize is the number of proofs in one message, and invalidPeriod the number of messages
	// for each that holds an invalid proof.
	floodMessageSize = 32
	invalidPeriod    = 8

	floodFileName = "flood.bin"
	// floodResultName is the file in which a faulty validator reports what it has sent.
	floodResultName = "flood.json"
)

func getFloodDuration(options *Options) time.Duration { return 30 * options.BlockInterval }

var evidenceFloodScenario = definition{
	name: "evidence-flood", summary: "Just under a third of the power sends a million permutations of its offenses, and invalid proofs",
	getLoadDuration: getFloodDuration, execute: (*run).runFlood,
}

// floodPlan starts the flood. Each faulty validator sends its share of PermutationCount within Duration.
type floodPlan struct {
	PermutationCount int
	Duration         time.Duration
}

type floodResult struct {
	ValidCount, InvalidCount int
}

func (r *run) runFlood() error {
	if err := r.startCluster(r.chooseMinority(r.ValidatorCount)); err != nil {
		return err
	}
	expected, err := r.writeFloodFamilies()
	if err != nil {
		return err
	}
	baseline, err := r.runBaseline()
	if err != nil {
		return err
	}
	disturbed, err := r.startLoad("flood")
	if err != nil {
		return err
	}
	witness := r.getWitness()
	tip, err := r.getHeight(witness)
	if err != nil {
		return err
	}
	r.logf("flooding %d permutations of %d offenses", r.PermutationCount, len(expected))
	r.plan.Flood = &floodPlan{PermutationCount: r.PermutationCount, Duration: getFloodDuration(&r.Options) * 9 / 10}
	if err := r.publishPlan(); err != nil {
		return err
	}
	if _, err := r.checkCommitted("flooded_offenses", witness, tip+1, expected); err != nil {
		return err
	}
	// By now some flooders are muted and others are not. A real double vote goes to one honest node.
	if err := r.waitForHeight(witness, tip+12); err != nil {
		return err
	}
	if err := r.checkNewOffense(); err != nil {
		return err
	}
	r.checkP99Rise(baseline, disturbed)
	return cmp.Or(r.checkFloodCosts(tip+1, len(expected)+1), r.checkOffenseCount(witness, len(expected)+1))
}

// writeFloodFamilies signs the families for the faulty validators, and returns the offenses in them.
func (r *run) writeFloodFamilies() (offenses []offense, err error) {
	// With few faulty keys there are few signer sets, so more values make up the difference.
	valueCount := max(floodValueCount, floodFamilySize>>(len(r.faulty)-1))
	var content []byte
	for height := types.Height(1); height <= floodHeightCount; height++ {
		proof, err := r.getCommitProof(r.getWitness(), height)
		if err != nil {
			return nil, err
		}
		for _, class := range []types.EvidenceClass{types.Equivocation, types.Lunatic} {
			for _, validator := range r.faulty {
				offenses = append(offenses, r.declareOffense(validator, height, class))
			}
			for round := range types.Round(floodRoundCount) {
				content = r.appendFloodFamily(content, proof.Header.GetStatement(types.Prevote, 100+round), class, valueCount)
			}
		}
	}
	return offenses, os.WriteFile(r.getWorkPath(floodFileName), content, 0o600)
}

func (r *run) appendFloodFamily(content []byte, base types.Statement, class types.EvidenceClass, valueCount int) []byte {
	statements, signatures := make([]types.Statement, valueCount), make([][]crypto.BLSSignature, valueCount)
	for number := range statements {
		if statements[number] = withValue(base, number); class == types.Lunatic {
			statements[number].ContextHash = statements[number].ValueHash
		}
		signatures[number] = r.forger.signEach(statements[number], r.faulty)
	}
	for number := range floodFamilySize {
		signers := slices.DeleteFunc(slices.Clone(r.faulty), func(int) bool { return r.random.Float64() > floodSignerShare })
		if len(signers) == 0 {
			signers = r.faulty
		}
		signed := r.forger.aggregate(statements[number%valueCount], signatures[number%valueCount], signers)
		content = types.EvidenceStatement{SignedStatement: signed, ValidatorsHash: r.validators.GetHash()}.AppendTo(content)
	}
	return content
}

// planDoubleVote makes a faulty validator send two prevotes of one step to recipients when it starts
// to decide atHeight. They are for the committed height voteHeight, so nothing else conflicts with them.
func (r *run) planDoubleVote(validator int, voteHeight, atHeight types.Height, recipients ...int) (offense, error) {
	proof, err := r.getCommitProof(r.getWitness(), voteHeight)
	if err != nil {
		return offense{}, err
	}
	for number := range 2 {
		vote := r.forger.sign(withValue(proof.Header.GetStatement(types.Prevote, proof.Commit.Round+1), number), validator)
		r.plan.Votes = append(r.plan.Votes, plannedVote{AtHeight: atHeight, Vote: vote, Recipients: recipients})
	}
	return r.declareOffense(validator, voteHeight, types.Equivocation), r.publishPlan()
}

func (r *run) checkNewOffense() error {
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return err
	}
	expected, err := r.planDoubleVote(r.faulty[0], tip, tip, r.branches[0][len(r.branches[0])-1])
	if err == nil {
		_, err = r.checkCommitted("new_offense", r.getWitness(), tip+1, []offense{expected})
	}
	return err
}

// checkFloodCosts requires that what each honest node stores, verifies and sends follows the offenses.
func (r *run) checkFloodCosts(firstHeight types.Height, offenseCount int) error {
	var total floodResult
	for _, validator := range r.faulty {
		var result floodResult
		if err := r.waitUntil(r.getName(validator)+" has sent its share", func() (bool, error) {
			data, err := os.ReadFile(filepath.Join(r.cluster.GetHomeDirectory(r.getName(validator)), floodResultName))
			return true, cmp.Or(err, json.Unmarshal(data, &result))
		}); err != nil {
			return err
		}
		total.ValidCount, total.InvalidCount = total.ValidCount+result.ValidCount, total.InvalidCount+result.InvalidCount
	}
	r.recordMeasurement("sent_permutations", float64(total.ValidCount))
	r.recordMeasurement("sent_invalid_proofs", float64(total.InvalidCount))
	worst := metricValues{}
	for _, node := range r.branches[0] {
		metrics, err := r.readMetrics(node)
		if err != nil {
			return err
		}
		if metrics["stored_bytes"], err = r.sumStoredEvidenceBytes(node); err != nil {
			return err
		}
		for name, value := range metrics {
			worst[name] = max(worst[name], value)
		}
	}
	// An entry adds at least one offense, so these bounds hold for any number of permutations.
	const entryBytes, transmissionCount = 1024, 32
	offenses, mutes := float64(offenseCount), worst["zuvaro_evidence_muted_peers_total"]
	r.recordMeasurement("node_received_bytes", worst["zuvaro_evidence_received_bytes_total"])
	r.checkPromise("node_admitted_entries", worst["zuvaro_evidence_admitted_total"], offenses)
	r.checkPromise("node_stored_bytes", worst["stored_bytes"], 2*entryBytes*offenses)
	r.checkPromise("node_sent_bytes", worst["zuvaro_evidence_sent_bytes_total"], transmissionCount*entryBytes*(offenses+float64(r.ValidatorCount)))
	r.checkPromise("node_signature_checks", worst["zuvaro_evidence_signature_checks_total"], 8*offenses+floodMessageSize*(mutes+4))
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return err
	}
	lostRoundCount, err := r.countLostRounds(r.getWitness(), firstHeight, tip)
	r.checkTarget("lost_rounds", float64(lostRoundCount), 0)
	return err
}

// sumStoredEvidenceBytes returns the size of a node's pending and committed evidence.
func (r *run) sumStoredEvidenceBytes(node int) (byteCount float64, err error) {
	directory := os.DirFS(filepath.Join(r.cluster.GetHomeDirectory(r.getName(node)), "data", "evidence"))
	names, _ := fs.Glob(directory, "*.segment") // Fails only for a bad pattern.
	if len(names) == 0 {
		return 0, fmt.Errorf("%s has stored no evidence", r.getName(node))
	}
	for _, name := range names {
		info, err := fs.Stat(directory, name)
		if err != nil {
			return 0, err
		}
		byteCount += float64(info.Size())
	}
	return byteCount, nil
}

// flooder enumerates the permutations of one faulty validator.
type flooder struct {
	statements []types.EvidenceStatement
	// next and stride give each faulty validator its own residue class of the pairs.
	next, stride int
}

// nextProof returns a pair that no flooder has sent, until all pairs are used.
func (f *flooder) nextProof() types.Evidence {
	// An odd multiplier permutes the pairs of a family, so that consecutive proofs share no statement.
	const multiplier = 40_503
	for {
		family := f.statements[f.next%floodFamilyCount*floodFamilySize:]
		pair := f.next / floodFamilyCount * multiplier % (floodFamilySize * floodFamilySize)
		f.next += f.stride
		if first, second := family[pair/floodFamilySize], family[pair%floodFamilySize]; first.ValueHash != second.ValueHash {
			return types.Evidence{First: first, Second: second}
		}
	}
}

// runFlood sends the validator's share to all honest validators in turn. Each flooder starts to mix in
// invalid proofs, which get it muted, at another time, so that valid permutations arrive throughout.
func (p *process) runFlood(ctx context.Context, current *plan) error {
	data, err := os.ReadFile(filepath.Join(p.planReader.directory, floodFileName))
	if err != nil {
		return err
	}
	rank, faultyCount := slices.Index(current.Faulty, p.self), len(current.Faulty)
	source := &flooder{next: rank, stride: faultyCount, statements: make([]types.EvidenceStatement, 0, floodFamilyCount*floodFamilySize)}
	for reader := codec.NewReader(data); reader.GetRemainingCount() > 0; {
		source.statements = append(source.statements, types.ReadEvidenceStatement(reader))
	}
	var honest []int
	for index := range p.validators.GetCount() {
		if !slices.Contains(current.Faulty, index) {
			honest = append(honest, index)
		}
	}
	var result floodResult
	message := new(evidencenet.Message)
	messageCount := current.Flood.PermutationCount/faultyCount/floodMessageSize + 1
	firstInvalid, startTime := messageCount*(faultyCount+2*rank)/(4*faultyCount), time.Now()
	for number := 0; number < messageCount && ctx.Err() == nil; number++ {
		recipient := honest[(rank+number)%len(honest)]
		message.Evidence = message.Evidence[:0]
		for range floodMessageSize {
			message.Evidence = append(message.Evidence, source.nextProof())
		}
		if result.ValidCount += floodMessageSize; number >= firstInvalid && rand.IntN(invalidPeriod) == 0 {
			// The proof accuses the recipient, so it claims a new identity and needs a signature check.
			framed := source.nextProof()
			framed.First.Signers = types.NewBitmap(p.validators.GetCount(), recipient)
			framed.Second.Signers = framed.First.Signers
			message.Evidence = append(message.Evidence, framed)
			result.InvalidCount++
		}
		p.network.Send(p.getPeer(recipient), transport.Evidence, message.Encode())
		time.Sleep(time.Until(startTime.Add(current.Flood.Duration / time.Duration(messageCount) * time.Duration(number))))
	}
	encoded, err := json.Marshal(result)
	return cmp.Or(err, os.WriteFile(filepath.Join(p.home.Directory, floodResultName), encoded, 0o600))
}
