const { LanguageClient } = require("vscode-languageclient/node");

const client = new LanguageClient(
  "Offshoot",
  { command: "offshoot", args: ["lsp"] },
  { documentSelector: [{ language: "flow" }] },
);

exports.activate = () => client.start();
exports.deactivate = () => client.stop();
