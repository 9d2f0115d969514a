// An Express application of the independent check, with the requests of its ClientDriver. Takes a URL and a port.
import express from "express";
import { connect } from "fencecache";

const NONE = "-";
const cache = connect(process.argv[2]);

function encodeValue(value) {
  return value === null ? NONE : value.toString("base64");
}

async function readKeys(client, option, ...keys) {
  if (keys.length > 1) {
    return (await client.getMany(keys)).map(encodeValue);
  }
  const maxStalenessMs = /^\d+$/.test(option) ? Number(option) : undefined;
  const row = await client.getRow(keys[0], { primary: option === "PRIMARY", maxStalenessMs });
  return [`${encodeValue(row.value)} ${row.version} ${row.ageMs * 1e6}`];
}

function parseWrites(words) {
  const writes = [];
  for (let index = 0; index < words.length; index += 3) {
    const [key, value, version] = words.slice(index, index + 3);
    const ifVersion = version === NONE ? undefined : BigInt(version);
    writes.push(value === NONE ? { delete: key, ifVersion } : { put: key, value, ifVersion });
  }
  return writes;
}

const app = express().set("etag", false);
app.use(cache.ownEdits(), express.text({ limit: "4mb" }));
app.all("/:scope", async (request, response) => {
  const client = request.params.scope === "user" ? cache.getSession(request) : cache;
  const [verb, ...words] = (request.query.request ?? request.body).split(" ");
  let results = ["OK"];
  try {
    if (verb === "READ") {
      results = await readKeys(client, ...words);
    } else if (verb === "COMMIT") {
      results = await client.commit(parseWrites(words.slice(1)));
    }
  } catch (error) {
    results = [`!${error.name} ${error.message}`.replace(/\s/g, " ")];
  }
  response.send(results.join("\t"));
});
app.listen(Number(process.argv[3]), "127.0.0.1");
