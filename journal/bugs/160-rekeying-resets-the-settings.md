# 160. Rekeying by the guide reset a node's settings

Found by a model that read the fixes and tried to break them. The new bundle had a fresh `settings.toml`, and the guide copies the bundle over the node's folder. With `host` lost, two nodes of one machine passed for two hosts, and a 201 had both copies on that machine. `tls_cert`, `api` and the rest went the same way.

The bundle serves two uses, and the command cannot tell which is meant: it is copied over a folder, or it starts an empty machine. So the bundle of a name that the lab already knows has no `settings.toml`. It has `first-settings.toml`, which a node renames if its folder has no settings, and deletes otherwise. A file that is left lying would hide a later loss of `settings.toml`.

`host` had two more ways to be lost. The address that `enrol` signs for the new key named the default host until the node ran, and a node that was drained and wiped started with none. Both now take the old key's host from the records, unless the machine's address changes.

| Option | Why not |
| --- | --- |
| Tell the operator to carry the settings over | The guide did. The plain `cp` still lost them, with no sign. |
| The node keeps a copy of its settings, and puts it back | It must guess whether the new file was meant, and has no copy of an edit that it never ran with. |
| Fetch the settings from the node | It is often down, and they would be readable with any token. |

Without the fix, `TestRekeyingKeepsANodesSettings` printed the default settings for both uses, and `until its new key runs, the node is on "127.0.0.1"`.

The cost: a script that edits such a bundle's settings before its first start must use the new name, and an earlier release cannot start from that bundle alone. A folder that keeps its settings keeps its `peer` too, whatever `--peer` said, and announces it.

Topic: Running a lab
