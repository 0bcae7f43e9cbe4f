/** Does the work. If that fails it is reported as uncaught, but the caller goes on. */
export function contain(work: () => void): void {
  try {
    work();
  } catch (error) {
    reportError(error);
  }
}

/** Calls its listeners whenever it is raised. One that fails costs the others nothing. */
export class Signal<Value = void> {
  private readonly listeners: ((value: Value) => void)[] = [];

  listen(listener: (value: Value) => void): void {
    this.listeners.push(listener);
  }

  raise(value: Value): void {
    for (const listener of this.listeners) contain(() => listener(value));
  }
}
