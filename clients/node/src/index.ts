export { Client, connect, type ClientOptions } from "./client.js";
export { type Commands, type ReadOptions, type Row, type View, type Write } from "./commands.js";
export * from "./errors.js";
export { formatKey, type KeyPart } from "./keys.js";
export { type Middleware } from "./own-edits.js";
export { type OwnEditsOptions } from "./session-cookies.js";
export { type Session } from "./session.js";
