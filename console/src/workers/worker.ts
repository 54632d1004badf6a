/** A row of `system.workers`. */
export interface Worker {
  name: string;
  address: string;
  state: string;
  /** `state_since`, in milliseconds since 1970. */
  since: number;
  trouble: string | null;
  slots: number;
  running_tasks: number;
  memory_budget_bytes: number;
  memory_resident_bytes: number;
  memory_peak_bytes: number;
}

export const memoryShare = (worker: Worker) =>
  worker.memory_resident_bytes / worker.memory_budget_bytes;

export const peakShare = (worker: Worker) => worker.memory_peak_bytes / worker.memory_budget_bytes;

export const slotShare = (worker: Worker) => worker.running_tasks / worker.slots;

const natural = new Intl.Collator("en", { numeric: true });

export const byName = (a: Worker, b: Worker) => natural.compare(a.name, b.name);
