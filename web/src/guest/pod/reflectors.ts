import type { Address } from "../invitation";
import { type Door, isWebDoor, nameOf } from "../messages";

// Those that are near may all have died together, and one may be of the other version of IP.
const MOST = 5;

/** The latest open members to have had this page's checks. Only such a one tells a link its outside address. */
export class Reflectors {
  private readonly byName = new Map<string, Address>();

  get addresses(): Address[] {
    return [...this.byName.values()];
  }

  /** That door has answered. So has had a check whichever member leads to it, if it is behind a NAT. */
  keep(door: Door): void {
    if (isWebDoor(door)) return;
    for (const address of door.via?.length ? door.via.slice(0, 1) : door.addresses) {
      const name = nameOf({ addresses: [address] });
      this.byName.delete(name);
      this.byName.set(name, address);
      if (this.byName.size > MOST) this.byName.delete(this.byName.keys().next().value!);
    }
  }
}
