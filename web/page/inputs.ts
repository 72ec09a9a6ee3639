/** Lists the files that the user chooses or drops. Hidden files inside a directory are left out, unless they are named like proofs. */
import type { InputFile } from "./messages.js";

interface DirectoryItem extends DataTransferItem {
  getAsFileSystemHandle(): Promise<FileSystemDirectoryHandle>;
}

function sortVisibleFiles(files: InputFile[]): InputFile[] {
  const collator = new Intl.Collator("en", { numeric: true });
  return files
    .filter(({ name }) => !name.includes("/.") || /\.(json|receipts)$/i.test(name))
    .sort((a, b) => collator.compare(a.name, b.name));
}

export function listChosenFiles(files: FileList | null): InputFile[] {
  return sortVisibleFiles([...(files ?? [])].map((file) => ({ name: file.webkitRelativePath || file.name, content: file })));
}

async function listDirectory(directory: FileSystemDirectoryHandle, path: string): Promise<InputFile[]> {
  const lists: InputFile[][] = [];
  for await (const child of directory.values()) {
    const name = `${path}/${child.name}`;
    lists.push(
      child instanceof FileSystemDirectoryHandle
        ? await listDirectory(child, name)
        : [{ name, content: await (child as FileSystemFileHandle).getFile() }],
    );
  }
  return lists.flat();
}

/** Call it during the drop event, after which the browser empties `transfer`. It rejects if it cannot read a directory. */
export async function listDroppedFiles(transfer: DataTransfer | null): Promise<InputFile[]> {
  const lists = [...(transfer?.items ?? [])].map(async (item): Promise<InputFile[]> => {
    if (item.webkitGetAsEntry()?.isDirectory) {
      // Chromium's FileSystemDirectoryReader fails on a page with a file: URL. Other browsers lack this method.
      const directory = await (item as DirectoryItem).getAsFileSystemHandle();
      return listDirectory(directory, directory.name);
    }
    const file = item.getAsFile();
    return file ? [{ name: file.name, content: file }] : [];
  });
  return sortVisibleFiles((await Promise.all(lists)).flat());
}
