/** Tests of the installed package. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { LocalCluster } from "../tools/local-cluster.js";

const runProgram = promisify(execFile);

test("import and require have the same exports", async () => {
  const imported: Record<string, unknown> = await import("fairlog");
  const required = Object.entries(require("fairlog"));
  assert.ok(required.length > 10);
  for (const [name, value] of required) assert.equal(imported[name], value);
});

test("the README's examples print what they state", async (context) => {
  const cluster = await LocalCluster.start("--nodes", "1", "--groups", "1");
  context.after(() => cluster.stop());
  await cluster.createTenant("payments");
  const { token } = await cluster.runCommand("token", "create", "--tenant", "payments");
  const readme = readFileSync(join(require.resolve("fairlog"), "../../../README.md"), "utf8");
  const examples = readme.match(/(?<=```js\n).*?(?=```)/gs) ?? [];
  assert.ok(examples.length >= 2);
  for (const [index, example] of examples.entries()) {
    const path = join(__dirname, `example-${index}.mts`); // scripts/test-clients checks its types.
    const program = example.replace("127.0.0.1:7400", String(cluster.clientOptions.endpoints[0]));
    writeFileSync(path, program);
    const options = { cwd: __dirname, env: { ...process.env, FAIRLOG_TOKEN: token } };
    const { stdout, stderr } = await runProgram(process.execPath, ["--input-type=module", "--eval", program], options);
    assert.deepEqual([stdout.trim().split("\n"), stderr], [example.match(/(?<=\/\/ Prints: ).*/g), ""]);
  }
});
