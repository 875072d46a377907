import type { Obstacles, Problem } from "./types.js";

/** The base of this package's errors. */
export class AirpactError extends Error {
  override name = this.constructor.name;
}

/** A node has turned the call down. */
export class ApiError extends AirpactError {
  readonly code: string;
  /** The input at fault, as in "volumes[3].polygon". */
  readonly field: string | undefined;
  /** A refused position report keeps others out of the drone's place all the same. */
  readonly placeHeld: boolean;

  constructor(
    readonly status: number,
    problem: Problem,
    /** Lets the provider find the request in its log. */
    readonly requestId: string | null,
  ) {
    super(`${problem.message} (${status} ${problem.code})`);
    this.code = problem.code;
    this.field = problem.field;
    this.placeHeld = problem.place_held ?? false;
  }
}

/** A 409. `obstacles` has all that blocks the plan, and a flight's old plan stays in force. */
export class Refused extends ApiError {
  constructor(problem: Problem, requestId: string | null, readonly obstacles: Obstacles) {
    super(409, problem, requestId);
  }
}

/** A write may have taken effect, and no node has said whether it did. Give this to the client's `repeat` to find out. */
export class OutcomeUnknown extends AirpactError {}

/** No node answered, and nothing has changed. */
export class Unreachable extends AirpactError {}
