/** The published vectors as test cases. */
import { readFileSync } from "node:fs";
import { join } from "node:path";

export const VECTORS_DIRECTORY = join(import.meta.dirname, "../../vectors");

/** The input of one verification. More than two files are a directory. */
export interface Case {
  name: string;
  anchor: Uint8Array;
  files: Uint8Array[];
}

interface ExpectedVerdict {
  verdict: string;
  class?: string;
  height?: number;
  culprits?: string[];
  culprit_power?: number;
  further_proof?: { height: number; branch_height: number };
}

export function listVectors(): (Case & { expected: ExpectedVerdict })[] {
  return ["proofs", "evidence"].flatMap((directory) => {
    const readVector = (path: string) => readFileSync(join(VECTORS_DIRECTORY, directory, path));
    const manifest = JSON.parse(readVector("cases.json").toString()) as {
      cases: (ExpectedVerdict & { anchor: string } & ({ file: string } | { files: string[] }))[];
    };
    return manifest.cases.map((entry) => {
      const paths = "files" in entry ? entry.files : [entry.file];
      return {
        name: `${directory}/${paths.join(" ")}`,
        anchor: readVector(entry.anchor),
        files: paths.map(readVector),
        expected: entry,
      };
    });
  });
}
