// Compiles the Solidity in this folder to the files that Go embeds. With --check it writes nothing, and fails if one is stale.
import {readFileSync, writeFileSync} from 'node:fs'
import solc from 'solc'

const products = [
  ['Follower.sol', 'Follower', '../compiled/Follower.hex'],
  ['TokenPort.sol', 'TokenPort', '../compiled/TokenPort.hex'],
  ...['Coin', 'Deed', 'Gagged', 'MoodyDeed', 'Unruly'].map(name => ['TestTokens.sol', name, `../../../internal/testing/anvil/compiled/${name}.hex`]),
]

const here = path => new URL(path, import.meta.url)
const read = name => readFileSync(here(name.startsWith('@') ? `node_modules/${name}` : name), 'utf8')

const input = {
  language: 'Solidity',
  sources: Object.fromEntries(products.map(([file]) => [file, {content: read(file)}])),
  settings: {
    evmVersion: 'prague',
    viaIR: true,
    optimizer: {enabled: true, runs: 10000},
    // Without the hash of the sources, a change to a comment leaves the code as it is.
    metadata: {appendCBOR: false},
    outputSelection: {'*': {'*': ['evm.bytecode.object']}},
  },
}
const output = JSON.parse(solc.compile(JSON.stringify(input), {import: name => ({contents: read(name)})}))

const problems = (output.errors ?? []).map(problem => problem.formattedMessage)
for (const [file, name, path] of problems.length > 0 ? [] : products) {
  const code = `${output.contracts[file][name].evm.bytecode.object}\n`
  if (!process.argv.includes('--check')) writeFileSync(here(path), code)
  else if (read(path) !== code) problems.push(`${name}.hex is not what ${file} compiles to. Run "make solidity".`)
}
if (problems.length > 0) {
  console.error(problems.join('\n'))
  process.exit(1)
}
