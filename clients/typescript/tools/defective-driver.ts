/** The driver with a planted defect, which `fairlog check` must find: the SDK forgets its unanswered sends. */

import "./driver.js";

const { Call } = require(require.resolve("fairlog").replace(/index\.js$/, "call.js"));
const { createError } = Call.prototype;
Call.prototype.createError = function (...parameters: unknown[]) {
  this.openSendCount = 0;
  return createError.apply(this, parameters);
};
