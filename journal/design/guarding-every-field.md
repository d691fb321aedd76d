# Guarding every field against secrets

Topic: Publishing and load

The guard listed the fields that it read. It missed [`method`](../bugs/3601-a-token-in-method-is-published.md) and [attachments](../bugs/3602-an-attached-token-is-published.md), and knew no [key](../bugs/3621-mcp-attaches-any-file-by-default.md).

| Option | Why not |
| --- | --- |
| A longer list | The next field escapes. |
| Search the signed bytes | It cannot name the field, and bytes that are no text send every claim down the slow path of respelling. |
| Refuse whatever has the shape of a key file | A fuzzer's `"seed"` has that shape too. |

The guard walks the claim's type by reflection. It reads each text as it is, and again with escapes undone and invisible characters and zero bytes taken out. It decodes data URIs, two deep.

- **Tokens** are found in any letter case, since a verdict and a method are shown in lower case. Far more text then looks like a token, so the lookup uses a keyed 64-bit hash in place of SHA-256.
- **Keys.** A node holds few of the lab's private keys, but all their public ones. For each 44 characters that could be a key, it works out the public key and looks for that among the records. So it knows the authority's key, and every other node's.

**Limits.** A node cannot know a bare token of another node. It does not unpack archives. It guards against accidents: an agent that means to leak a secret can encode it some other way.

**Cost.** It runs once for each claim, on the node that signs it. Each would-be key costs one key derivation, [up to a bound](../bugs/4098-the-guard-tried-every-hash-as-a-key.md), and each text with any costs one pass over the records.
