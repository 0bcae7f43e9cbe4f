const outcomeOf = <Value>(request: IDBRequest<Value>): Promise<Value> =>
  new Promise((succeed, fail) => {
    request.onsuccess = (): void => succeed(request.result);
    request.onerror = (): void => fail(new Error(request.error?.message));
  });

/** One store in the browser's IndexedDB. Unlike what memory.ts keeps, a write there outlasts a crash at once. */
export class Database {
  private opened: Promise<IDBDatabase> | undefined;

  constructor(private readonly name: string) {}

  /** Fails where the browser blocks site data. */
  async ask<Value>(request: (store: IDBObjectStore) => IDBRequest<Value>): Promise<Value> {
    const database = await (this.opened ??= this.open());
    const transaction = database.transaction(this.name, "readwrite", { durability: "strict" });
    return outcomeOf(request(transaction.objectStore(this.name)));
  }

  private open(): Promise<IDBDatabase> {
    const opening = indexedDB.open(`tidemesh ${this.name}`);
    opening.onupgradeneeded = (): void => void opening.result.createObjectStore(this.name);
    return outcomeOf(opening);
  }
}
