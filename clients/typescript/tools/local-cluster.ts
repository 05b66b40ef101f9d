/** A temporary cluster of `fairlog dev`, for the tests and the benchmark. The `fairlog` command must be on PATH. */

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { ClientOptions } from "fairlog";

const EXIT_OUTCOME_UNKNOWN = 3;
const MAX_CREATE_ATTEMPTS = 5;

export class LocalCluster {
  /** With the administrator's token. */
  readonly clientOptions: ClientOptions;
  readonly keyFile: string;
  private readonly nodes: { id: number; pid: number; grpc_address: string }[];

  private constructor(
    private readonly directory: string,
    private readonly child: ChildProcess,
  ) {
    const description = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
    this.keyFile = join(directory, "cluster.key");
    this.nodes = description.nodes;
    this.clientOptions = {
      endpoints: this.nodes.map((node) => node.grpc_address),
      token: description.admin_token,
      tls: description.tls_directory ? { ca: readFileSync(join(description.tls_directory, "ca.crt")) } : undefined,
    };
  }

  /** Runs `fairlog dev` with further `flags` on free loopback ports. */
  static async start(...flags: string[]): Promise<LocalCluster> {
    const directory = mkdtempSync(join(tmpdir(), "fairlog-"));
    const command = ["dev", "--data-dir", directory, "--base-port", "0", ...flags];
    const child = spawn("fairlog", command, { stdio: ["ignore", "ignore", "inherit"] });
    process.on("exit", () => child.kill());
    // The test runner sends SIGTERM at a timeout, and would then wait for the stderr of an orphaned cluster.
    process.on("SIGTERM", () => process.exit(1));
    while (!existsSync(join(directory, "cluster.json"))) {
      if (child.exitCode !== null) throw new Error(`fairlog ${command.join(" ")} has exited with ${child.exitCode}`);
      await sleep(50);
    }
    return new LocalCluster(directory, child);
  }

  async stop(): Promise<void> {
    this.child.kill();
    await once(this.child, "exit");
    rmSync(this.directory, { recursive: true });
  }

  /** Runs a command of the CLI, and returns the last value of its JSON output. */
  async runCommand(...command: string[]) {
    const flags = ["--cluster-file", join(this.directory, "cluster.json"), "--json"];
    const { stdout } = await promisify(execFile)("fairlog", [...flags, ...command]);
    return JSON.parse(stdout.trim().split("\n").at(-1) || "null");
  }

  /** Creates `tenant`, and returns its name. An attempt whose outcome an election has left unknown is repeated. */
  async createTenant(tenant = `tenant-${randomUUID().slice(-12)}`, attempt = 1): Promise<string> {
    try {
      await this.runCommand("tenant", "create", tenant);
    } catch (error) {
      const isUnknown = (error as { code?: unknown }).code === EXIT_OUTCOME_UNKNOWN;
      if (isUnknown && attempt < MAX_CREATE_ATTEMPTS) return this.createTenant(tenant, attempt + 1);
      if (attempt === 1) throw error;
      await this.runCommand("tenant", "get", tenant); // Fails unless an earlier attempt has created it.
    }
    return tenant;
  }

  /** Returns the process ID of the node that leads the group of `tenant`. */
  async findLeaderProcess(tenant: string): Promise<number> {
    const { groupId } = await this.runCommand("tenant", "get", tenant);
    for (;;) {
      const groups: { id: number; leaderNodeId: number }[] = (await this.runCommand("status")).groups;
      const leader = this.nodes.find((node) => node.id === groups.find((group) => group.id === groupId)?.leaderNodeId);
      if (leader) return leader.pid;
    }
  }
}

/** Runs `action` while the process `processId` is stopped. */
export async function freezeProcess(processId: number, action: () => Promise<unknown>): Promise<void> {
  process.kill(processId, "SIGSTOP");
  try {
    await sleep(1); // The signal takes effect asynchronously.
    await action();
  } finally {
    process.kill(processId, "SIGCONT");
  }
}
