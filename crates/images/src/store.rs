//! A machine's images, which all of one user's engines share.
//!
//! - `documents/HEX` is a manifest or a configuration. It is checked whenever it is read.
//! - `LAYERS/HEX` is an unpacked layer. It gets that name only once it is whole and synced.
//! - `LAYERS/HEX.seal` has a hash of that tree, or one from each pull that raced. A layer that matches none is pulled again.
//! - `LAYERS/HEX.part` is one that is being unpacked or removed, or was when its process died.
//! - `LAYERS/HEX.lock` is locked, shared, by all who use the layer or wait for it. Its time is that of the last use.
//! - `LAYERS/HEX.pull` is locked by the one who pulls it. If that one stands still, the next has `pull1` and `part1`.
//! - `LAYERS/cover-HEX` is the cover of a list of layers. It is sealed, locked and removed like a layer.

use crate::digest::Digest;
use crate::manifest::{Config, Descriptor, Manifest};
use crate::registry::{self, Registry};
use crate::turn::{SILENCE_MAX, Turn};
use crate::{cover, layer, seal};
use futures::{StreamExt, TryStreamExt};
use offshoot_blobs::{Blob, Exchange};
use offshoot_filetree::remove_tree;
use serde::de::DeserializeOwned;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

const FOLDER_VARIABLE: &str = "OFFSHOOT_IMAGE_STORE";
/// It is named for its format, and gets a new number whenever a layer or a cover would come out differently.
const LAYERS: &str = "layers-2";
/// Nothing is read from these. What earlier releases have stopped using is removed.
const EARLIER_LAYERS: [&str; 1] = ["layers"];
const CONFIG_BYTES_MAX: u64 = 4 << 20;
const NESTED_INDEXES_MAX: usize = 8;
const PULLS_AT_ONCE: usize = 4;
pub(crate) const LOCK_LOOK_EVERY: Duration = Duration::from_millis(25);
const UNUSED_TIME_MAX: Duration = Duration::from_hours(14 * 24);

pub struct Store {
    folder: PathBuf,
}

/// An image whose layers stay in the store for as long as this lives.
pub struct Unpacked {
    layers: Vec<HeldLayer>,
    pub env: Vec<(String, String)>,
    is_damaged: AtomicBool,
}

struct HeldLayer {
    folder: PathBuf,
    /// What [`seal::of_top`] gave when the layer was found whole.
    top: [i64; 3],
    _in_use: File,
    /// Its archive, for the run's other engines.
    _offered: Option<Arc<Blob>>,
}

impl Unpacked {
    /// From the top down, in the form that overlayfs takes with `userxattr`.
    pub fn layers(&self) -> impl Iterator<Item = &Path> {
        self.layers.iter().map(|layer| &*layer.folder)
    }

    /// Whether no layer has been deleted or replaced since it was checked.
    pub fn stands(&self) -> bool {
        !self.is_damaged.load(Relaxed) && self.layers.iter().all(|layer| seal::of_top(&layer.folder) == Some(layer.top))
    }

    /// Looks at every file again. If one has changed, the image no longer stands.
    pub async fn check_again(&self) -> io::Result<()> {
        for layer in &self.layers {
            self.is_damaged.fetch_or(!is_whole(layer.folder.clone()).await?, Relaxed);
        }
        Ok(())
    }
}

/// An image's registry, which isn't looked at unless the store lacks something.
struct Source<'a> {
    reference: oci_spec::distribution::Reference,
    registry: OnceLock<Registry>,
    exchange: Option<&'a Arc<Exchange>>,
    on_pull: &'a (dyn Fn() + Sync),
}

impl Source<'_> {
    fn registry(&self) -> io::Result<&Registry> {
        if let Some(registry) = self.registry.get() {
            return Ok(registry);
        }
        (self.on_pull)();
        Registry::new(self.reference.clone()).map(|registry| self.registry.get_or_init(|| registry))
    }
}

impl Store {
    /// This user's. It isn't among temporary files, where a cleaner would take single files out of a layer.
    pub fn open() -> io::Result<Self> {
        let variable = |name| std::env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
        let caches =
            variable("XDG_CACHE_HOME").unwrap_or_else(|| std::env::home_dir().unwrap_or("/".into()).join(".cache"));
        let folder = std::path::absolute(variable(FOLDER_VARIABLE).unwrap_or(caches.join("offshoot/images")))?;
        for part in ["documents", LAYERS].map(|name| folder.join(name)) {
            let why = match offshoot_os::create_private_dir(&part).and_then(|()| part.metadata()) {
                Ok(metadata) if offshoot_os::is_own_file(&metadata) => continue,
                Ok(_) => "it belongs to another user".into(),
                Err(error) => error.to_string(),
            };
            let folder = folder.display();
            return Err(io::Error::other(format!("`{folder}` can't hold images: {why}. Set {FOLDER_VARIABLE}")));
        }
        Ok(Self { folder })
    }

    /// Takes what [`crate::pin`] gave. `on_pull` is called before the first request to the registry, if there is one.
    ///
    /// Only layers come by the `exchange`. A machine gets each manifest with its own login, so the registry decides who may run it.
    pub async fn get(
        &self,
        pinned: &str,
        exchange: Option<&Arc<Exchange>>,
        on_pull: &(dyn Fn() + Sync),
    ) -> io::Result<Unpacked> {
        let reference = registry::parse(pinned)?;
        let digest = Digest::try_from(reference.digest().unwrap_or_default().to_owned())?;
        let source = Source { reference, registry: OnceLock::new(), exchange, on_pull };
        let mut manifest = self.manifest(&source, &digest).await?;
        for _ in 0..NESTED_INDEXES_MAX {
            let Some(choice) = manifest.choice()? else { break };
            manifest = self.manifest(&source, &choice).await?;
        }
        let (config, layers) = manifest.into_parts()?;
        let env = self.config(&source, &config).await?.into_env()?;
        let pulls = Vec::from_iter(layers.iter().map(|layer| self.layer(&source, layer)));
        let held = futures::stream::iter(pulls).buffered(PULLS_AT_ONCE);
        let mut layers: Vec<HeldLayer> = held.try_collect().await?;
        if let Some(last) = layers.iter().position(|layer| layer::hides_all_below(&layer.folder)) {
            layers.truncate(last + 1);
        }
        layers.insert(0, self.cover(&layers).await?);
        if source.registry.get().is_some() {
            let folders = [LAYERS].into_iter().chain(EARLIER_LAYERS).map(|name| self.folder.join(name));
            let folders = Vec::from_iter(folders);
            tokio::task::spawn_blocking(move || folders.iter().for_each(|folder| remove_unused(folder))).await?;
        }
        Ok(Unpacked { layers, env, is_damaged: false.into() })
    }

    async fn manifest(&self, source: &Source<'_>, digest: &Digest) -> io::Result<Manifest> {
        self.document(digest, async { source.registry()?.manifest(digest).await }).await
    }

    async fn config(&self, source: &Source<'_>, config: &Descriptor) -> io::Result<Config> {
        if config.size > CONFIG_BYTES_MAX {
            return Err(io::Error::other(format!("its configuration is over {} MiB", CONFIG_BYTES_MAX >> 20)));
        }
        let fetch = async {
            let mut text = Vec::new();
            self.fetch(source, config, None).await?.reader()?.read_to_end(&mut text).map(|_| text)
        };
        self.document(&config.digest, fetch).await
    }

    async fn document<T: DeserializeOwned>(
        &self,
        digest: &Digest,
        fetch: impl Future<Output = io::Result<Vec<u8>>>,
    ) -> io::Result<T> {
        let path = self.folder.join("documents").join(digest.hex());
        let text = match fs::read(&path) {
            Ok(text) if Digest::of(&text) == *digest => text,
            _ => fetch.await.and_then(|text| fs::write(&path, &text).map(|()| text))?,
        };
        serde_json::from_slice(&text).map_err(|error| io::Error::other(format!("{digest} can't be read: {error}")))
    }

    async fn layer(&self, source: &Source<'_>, layer: &Descriptor) -> io::Result<HeldLayer> {
        let (name, mut fetched) = (layer.digest.to_string(), None);
        let pull = async {
            let (blob, layer) = (self.fetch(source, layer, source.exchange).await?, layer.clone());
            fetched = Some(blob.clone());
            let unpack =
                move |part: &Path| layer::unpack(layer.decompress(blob.reader()?)?, part).map(|()| blob.keep());
            Ok(Box::new(unpack) as Fill)
        };
        let held = hold(self.folder.join(LAYERS).join(layer.digest.hex()), pull).await;
        let exchange = source.exchange.filter(|_| fetched.is_none()).cloned();
        let kept = tokio::task::spawn_blocking(move || Blob::offer_kept(&exchange?, &name)).await?;
        let held = held.map(|held| HeldLayer { _offered: kept.map(Arc::new).or(fetched), ..held });
        held.map_err(|error| io::Error::new(error.kind(), format!("its layer {}: {error}", layer.digest)))
    }

    /// Gives a copy with no name, which nothing can change, once all of it has been checked.
    async fn fetch(
        &self,
        source: &Source<'_>,
        blob: &Descriptor,
        exchange: Option<&Arc<Exchange>>,
    ) -> io::Result<Arc<Blob>> {
        let (registry, file) = (source.registry()?, tempfile::tempfile_in(&self.folder)?);
        let (copy, size) = (Arc::new(Blob::new(exchange, &blob.digest.to_string(), file, 0)), blob.size);
        let own = copy.clone();
        tokio::task::spawn_blocking(move || own.follow(size, &|| Arc::strong_count(&own) > 1)).await?;
        registry.complete(blob, &copy).await.map(|()| copy)
    }

    async fn cover(&self, layers: &[HeldLayer]) -> io::Result<HeldLayer> {
        let folders = Vec::from_iter(layers.iter().map(|layer| layer.folder.clone()));
        let names = PathBuf::from_iter(folders.iter().filter_map(|folder| folder.file_name()));
        let name = format!("cover-{}", Digest::of(offshoot_os::path_bytes(&names)).hex());
        let fill: Fill = Box::new(move |part| cover::make(&folders, part));
        hold(self.folder.join(LAYERS).join(name), async { Ok(fill) }).await
    }
}

/// Puts a layer's files into an empty folder. It blocks.
type Fill = Box<dyn FnOnce(&Path) -> io::Result<()> + Send>;

/// `prepare` is awaited only if the layer has to be made.
async fn hold(folder: PathBuf, prepare: impl Future<Output = io::Result<Fill>>) -> io::Result<HeldLayer> {
    let in_use = mark_in_use(&folder.with_extension("lock")).await?;
    if !is_whole(folder.clone()).await? {
        make(folder.clone(), prepare).await?;
    }
    let top = seal::of_top(&folder).ok_or(io::ErrorKind::NotFound)?;
    Ok(HeldLayer { folder, top, _in_use: in_use, _offered: None })
}

async fn make(folder: PathBuf, prepare: impl Future<Output = io::Result<Fill>>) -> io::Result<()> {
    let (turn, was_there) = (Turn::wait_for(&folder).await?, folder.exists());
    let _pulse = turn.show_life()?;
    if is_whole(folder.clone()).await? {
        return Ok(());
    }
    if was_there {
        let (folder, part) = (folder.clone(), turn.part.clone());
        tokio::task::spawn_blocking(move || set_aside(&folder, &part)).await??;
    }
    let fill = prepare.await?;
    let replace = move || {
        let (part, _turn) = (turn.part.clone(), turn);
        remove_tree(&part)?;
        fs::create_dir(&part)?;
        fill(&part).and_then(|()| put_in_place(&part, &folder)).inspect_err(|_| _ = remove_tree(&part))
    };
    tokio::task::spawn_blocking(replace).await?
}

/// Seals `part` and makes it the layer, unless another pull has overtaken this one.
fn put_in_place(part: &Path, layer: &Path) -> io::Result<()> {
    let (hash, seal_path) = (seal::of_tree(part)?, layer.with_extension("seal"));
    if layer.exists() {
        return remove_tree(part);
    }
    let mut seals = File::options().append(true).create(true).open(seal_path)?;
    seals.write_all(&hash)?;
    seals.sync_all()?;
    match fs::rename(part, layer) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => remove_tree(part),
        renamed => renamed,
    }
}

/// A shortage is an error, since it says nothing of the layer.
async fn is_whole(layer: PathBuf) -> io::Result<bool> {
    let compare = move || {
        let own = seal::of_tree(&layer)?;
        Ok(fs::read(layer.with_extension("seal"))?.windows(own.len()).any(|seal| seal == own))
    };
    let compared = tokio::task::spawn_blocking(compare).await?;
    compared.or_else(|error| if offshoot_os::supervise::is_shortage(&error) { Err(error) } else { Ok(false) })
}

/// It loses its name before any file, so whoever still uses it can tell.
fn set_aside(layer: &Path, part: &Path) -> io::Result<()> {
    remove_tree(part)?;
    if layer.exists() {
        remove_tree(&layer.with_extension("seal"))?;
        fs::rename(layer, part)?;
    }
    Ok(())
}

/// It goes on without the lock while a removal stands still. Should that yet take the layer, its image no longer stands.
async fn mark_in_use(lock: &Path) -> io::Result<File> {
    let (file, began) = (File::options().read(true).append(true).create(true).open(lock)?, Instant::now());
    file.set_modified(SystemTime::now())?;
    while began.elapsed() < SILENCE_MAX {
        match file.try_lock_shared() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_LOOK_EVERY).await,
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    let same = file.try_clone()?;
    std::thread::Builder::new().spawn(move || same.lock_shared()).map(|_| file)
}

/// What can't be removed now is tried again after the next pull. Lock files stay, since others may have them open.
fn remove_unused(layers: &Path) {
    let remove = |lock: PathBuf| -> io::Result<()> {
        let in_use = File::open(&lock)?;
        let is_unused =
            || io::Result::Ok(in_use.metadata()?.modified()?.elapsed().is_ok_and(|it| it > UNUSED_TIME_MAX));
        if is_unused()? {
            in_use.try_lock()?;
            let layer = lock.with_extension("");
            let turns = Turn::take_all(&layer)?;
            remove_tree(&turns[0].part)?;
            // Someone may have come for it meanwhile, and not have waited.
            if is_unused()? {
                set_aside(&layer, &turns[0].part)?;
            }
            drop(in_use);
            turns.iter().try_for_each(|turn| remove_tree(&turn.part))?;
        }
        Ok(())
    };
    let paths = layers.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "lock")).for_each(|lock| _ = remove(lock));
}
