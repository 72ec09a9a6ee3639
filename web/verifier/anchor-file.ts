/** Reading a trust anchor. */
import { MAX_HEIGHT_OR_TIME, type Anchor } from "./anchor.js";
import { EpochChain } from "./certificates.js";
import { hashBlock, hashGenesis } from "./encoding.js";
import { requireValid } from "./errors.js";
import { createAncestor, createAncestorLeaf } from "./history.js";
import { parseJson, type Json } from "./json.js";
import { computeJointRoot } from "./merkle.js";
import { decodeCheckpoint, decodeGenesis, type Genesis } from "./schema.js";
import { batchChecks } from "./signatures.js";
import { checkPossession, createValidatorSet, type ProgressListener } from "./validators.js";

const MIN_EPOCH_LENGTH = 4n;

function trustGenesis(genesis: Genesis, onProgress?: ProgressListener): Anchor {
  const [set, epochLength] = [createValidatorSet(genesis.validators), genesis.parameters.epoch_length];
  batchChecks(() => {
    checkPossession(set, undefined, onProgress);
  });
  requireValid(epochLength >= MIN_EPOCH_LENGTH, `epoch_length ${epochLength} is below ${MIN_EPOCH_LENGTH}`);
  return { chainId: hashGenesis(genesis), chainName: genesis.name, epochLength, epoch: 0n, set, firms: genesis.firms };
}

function verifyCheckpoint(value: Map<string, Json>, onProgress?: ProgressListener): Anchor {
  requireValid(
    value.get("kind") !== "checkpoint" || value.has("genesis"),
    'the checkpoint lacks the genesis and the epoch proofs that tie it to its chain id; export it again with "zuvaro checkpoint export"',
  );
  const checkpoint = decodeCheckpoint(value);
  const { chain_id: chainId, epoch_length: epochLength, epoch } = checkpoint;
  const origin = trustGenesis(checkpoint.genesis, onProgress);
  const { lastEpoch, lastSet: set } = batchChecks(() => new EpochChain(origin, checkpoint.epoch_proofs));
  requireValid(
    origin.chainId === chainId &&
      origin.epochLength === epochLength &&
      lastEpoch === epoch &&
      set.hash === createValidatorSet(checkpoint.validators).hash,
    "the checkpoint's genesis and epoch proofs do not lead to its chain id, epoch and validators",
  );
  requireValid(epoch * epochLength < MAX_HEIGHT_OR_TIME, `epoch ${epoch} starts beyond height 2^53-1`);
  const anchor = { chainId, epochLength, epoch, set, firms: [] };
  if (!checkpoint.block) return anchor;
  const { header, commit, ancestors, proof } = checkpoint.block;
  const { statement } = new EpochChain(anchor, []).verifyCommit(header, commit);
  const leaves = ancestors.map(createAncestorLeaf);
  requireValid(
    leaves.length === 0
      ? proof.length === 0
      : computeJointRoot(leaves, statement.height - 1n, proof) === header.context.history_root,
    "the checkpoint's ancestors are not under the history_root of its block",
  );
  const ancestorsByHeight = new Map([...ancestors, createAncestor(header)].map((ancestor) => [ancestor.height, ancestor]));
  return {
    ...anchor,
    firms: origin.firms.map((firm) => ({ ...firm, keys: [] })),
    block: {
      height: statement.height,
      hash: hashBlock(statement),
      time: header.payload.time,
      ancestors: ancestorsByHeight,
      genesisSet: origin.set,
    },
  };
}

/** Reads a genesis or checkpoint file, or throws a ProofError. */
export function parseAnchor(file: Uint8Array, onProgress?: ProgressListener): Anchor {
  const value = parseJson(file);
  return value instanceof Map && value.has("format")
    ? verifyCheckpoint(value, onProgress)
    : trustGenesis(decodeGenesis(value, "genesis"), onProgress);
}
