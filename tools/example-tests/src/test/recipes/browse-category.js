// Pages through a category in Chromium, unpublishes a product, and prints what each page shows.
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
});
const page = await browser.newPage();
page.setDefaultTimeout(60_000);
let status = "Loading";

async function printNextView() {
  const heading = page.getByRole("heading").filter({ hasNotText: "Loading" }).filter({ hasNotText: status });
  status = await heading.innerText();
  const items = await page.getByRole("listitem").allInnerTexts();
  const links = await page.getByRole("link").allInnerTexts();
  console.log(`${status}; ${items.length} from ${items[0].split(" by ")[0]}; ${links.join(" ")}`);
}

try {
  // An edit gives this browser a cookie that covers the test's earlier inserts.
  await page.request.put(new URL("/variants/201-S", process.argv[2]).href, { data: { price: 900 } });
  await page.goto(process.argv[2]);
  await printNextView();
  await page.getByRole("link", { name: "Next" }).click();
  await printNextView();
  await page.getByRole("link", { name: "Previous" }).click();
  await printNextView();
  await page.getByRole("button", { name: "Unpublish" }).first().click();
  await printNextView();
  await page.getByRole("link", { name: "Next" }).click();
  await printNextView();
} finally {
  await browser.close();
}
