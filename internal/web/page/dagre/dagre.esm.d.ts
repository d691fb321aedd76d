// dagre.esm.js is dist/dagre.esm.js of @dagrejs/dagre, unchanged, at the version in package.json.
export * from "@dagrejs/dagre";
