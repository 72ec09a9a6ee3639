/** Lists the files that the user chooses or drops. Hidden files inside a directory are left out. */
import type { InputFile } from "./messages.js";

function sortVisibleFiles(files: InputFile[]): InputFile[] {
  const collator = new Intl.Collator("en", { numeric: true });
  return files.filter(({ name }) => !name.includes("/.")).sort((a, b) => collator.compare(a.name, b.name));
}

export function listChosenFiles(files: FileList | null): InputFile[] {
  return sortVisibleFiles([...(files ?? [])].map((file) => ({ name: file.webkitRelativePath || file.name, content: file })));
}

async function listEntry(entry: FileSystemEntry): Promise<InputFile[]> {
  if (entry.isFile) {
    const content = await new Promise<File>((resolve, reject) => {
      (entry as FileSystemFileEntry).file(resolve, reject);
    });
    return [{ name: entry.fullPath.slice(1), content }];
  }
  const reader = (entry as FileSystemDirectoryEntry).createReader();
  const files: InputFile[][] = [];
  for (;;) {
    // One call returns at most 100 entries, and none at the end.
    const children = await new Promise<FileSystemEntry[]>((resolve, reject) => {
      reader.readEntries(resolve, reject);
    });
    if (children.length === 0) return files.flat();
    files.push(...(await Promise.all(children.map(listEntry))));
  }
}

/** Call it during the drop event, after which the browser empties `transfer`. */
export async function listDroppedFiles(transfer: DataTransfer | null): Promise<InputFile[]> {
  const lists = [...(transfer?.items ?? [])].map(async (item): Promise<InputFile[]> => {
    const [entry, file] = [item.webkitGetAsEntry(), item.getAsFile()];
    if (entry?.isDirectory) return listEntry(entry);
    return file ? [{ name: file.name, content: file }] : [];
  });
  return sortVisibleFiles((await Promise.all(lists)).flat());
}
